# A camera's dropped pictures were blamed on the radio

**Found by** a model that tested from outside, as pictures-17.

**How it showed.** About 45 of 403 frames were reduced for radio interference.

**Cause.** The receiver counted an overdue frame as lost, although it was never captured.

**Fix.** It takes that back when the next frame to come bears that very number. The sender does not shrink the frame after a pause, unless the burst
was known before it.

**Cost.** A true burst that begins in such a pause is answered a frame later.

**Test.** `References.APictureThatTheCameraDropsIsNoBurstOfLoss`. At first its stream had no floor, and so never shrank. Now 19 of 200 frames do without the fix.
