# A disk that was full at its last start ended no doubt

**Found by** a model that tested from outside, as flint-4. It came with [the fix of ember-2](ember-2-replacement-passed-for-the-lost-disk.md).

**How it showed.** A relay restarted on a full, read-only or unmounted disk, and was taken down. A loss was accepted without it. The disk returned whole, and the bills exited 1 for good.
So they did if it had restarted over 64 times while it was cut off.

**Cause.** The loss named the newest life that the others had heard of, and the returning file had to have that life. A life that cannot write is in no file. We had noted that as a cost, and had
overlooked that a failing disk is just the kind that goes missing.

**Fix.** The loss names the last life in which the site was seen to have caught up, which is on its disk before anyone sees that. A file never drops the last life in which it caught up.

**Cost.** An older copy of the disk passes if nobody saw it catch up since the copy was made. That is a case of J1.

**Test.** `AcceptedLoss.ADiskThatCouldNotStoreItsLastLifeEndsTheDoubt` and `AcceptedLoss.ADiskThatKeptRestartingWhileCutOffEndsTheDoubt`, both seen to fail without the fix. The tester's script holds
in its three forms, and so do those of ember-2 and ember-4.
