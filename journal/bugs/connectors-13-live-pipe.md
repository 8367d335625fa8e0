# A named pipe was taken for a clip

**Found by** a model that tested from outside, as connectors-13.

**How it showed.** Its live video was shown 5.1 s old.

**Cause.** Whatever was no device or address was a clip, whose pictures are dated as they are sent.

**Fix.** A pipe, socket or device is refused as a clip, and the error names `rtp`.

**Cost.** A program that wrote into a pipe must send RTP.

**Test.** `Pictures.APipeIsNoClip`.
