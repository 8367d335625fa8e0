# Homes that had only missed a move counted as lost disks

**Found by** a model that tested from outside. It is epochs-4.

**How it showed.** With one lost disk, `recover` refused, or a damaged file was never rebuilt.

**Cause.** A home that lacks the present epoch was an empty disk, and those count once any disk is absent.

**Fix.** A hello names the shards that its sender holds as of an earlier epoch. Such a disk does not count if it is no founder, shows no sign of having been put back, and could not have caught up without one of the sound disks.

**Test.** `BadMoves.HomesThatOnlyMissedAMoveAreNoLostDisks`, which was an expected failure, and three rows of `LostDisks.AreCountedAsTheTableSays`.

**Cost.** None. With only one sound disk of five, they still count.
