# A new picture size forgot a direct sensor's pictures

**Found by** a model that tested from outside. It is inputs-14.

**How it showed.** A car restarted with another `width` and `height` while its camera replayed. It showed 208 of 210 old pictures as live.

**Cause.** The bytes were hashed after scaling.

**Fix.** They are hashed before it, in the picture's `Original`. Comparing outlines with those of another size was not built, since a faint night road would then be withheld for 72 minutes.

**Test.** `Evidence.ADirectSensorsReplayIsKnownAtAnotherSize`, which failed before the fix. The finder's case and its control hold.

**Cost.** A picture that must be converted or scaled is hashed before its encoding begins, and no longer beside it. The first form of the fix [forgot 0.6.0's hashes](prism-8-upgrade-forgot-pictures.md), and knew those pictures only by their edges.
