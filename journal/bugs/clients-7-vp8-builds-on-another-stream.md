# A viewer's VP8 decoder was given frames that built on another stream

**Found by** a model that tested from outside. It is clients-7.

**How it showed.** After the sender went from our encoder to its own and back, 179 of 179 pictures were wrong.

**Cause.** Frames that passed through unchanged did not make the view forget what it had last encoded for that decoder.

**Fix.** Any such frame, and any change of stream, makes the next frame a key frame.

**Cost.** One key frame for each new stream.

**Test.** `View.AScreensDecoderGetsAKeyFrameWhenOurEncoderComesBackAfterAnother`.
