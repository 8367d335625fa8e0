# A frozen camera that compresses was shown for ever

The detector that this describes was replaced: see [live only on evidence](../liveness.md).

**Found by** ourselves: the journal or the manual already named it as a limit, and the list of known bugs has it as J9.

**How it showed.** It had only a strip, and passed-through video had not even that.

**Cause.** Nothing knew whether the car moved, and passed-through video was never decoded.

**Fix.** `FreezeJudge` withholds a still picture while the car moves. `StillnessCheck` decodes passed-through video beside the stream, and a still one
is withheld until it moves and a key frame comes. See [the frozen camera's entry](pictures-10-frozen-h264.md).

**What lost, and wrong guesses.** Withholding at the receiver would have left those of 0.4.0 unwarned.

**Cost.** Passing through now costs a decode, on another thread. A car that passes video through gives no view of a street in which nothing moves.
Files and a car's own encoder are still not checked.

**Test.** `test_a_frozen_camera_is_withheld_if_it_is_passed_through`.
