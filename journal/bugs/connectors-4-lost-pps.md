# A lost PPS gave a second of wrong pictures

**Found by** a model that tested from outside, as connectors-4.

**How it showed.** 30 frames were shown about 40 grey levels off.

**Cause.** The decoding path started at the next key frame with the old sets. Only the pass-through path had a guard.

**Fix.** One `ParameterSets` serves both paths and both codecs. After a loss each set is in doubt until it comes again, and a key frame that names one
is withheld: for up to eight key frames if the camera has repeated that set, and for one if it has sent it once.

**What lost, and wrong guesses.** Waiting without limit would end the video of a camera that sends its sets only at its start.

**Cost.** A loss between a key frame's sets and its slices costs that key frame. A camera that sends a set only when it changes is not covered.

**Test.** `EitherCodec.AKeyFrameIsWithheldIfItsChangedPpsMayHaveBeenLost`.
