# A paused relay threw away a stranger's counts

**Found by** the fault search, in seed 77000001511.

**How it showed.** A thin stream's bill was 208 bytes short. Its car had told a paused relay of them, and then lost its disk.

**Cause.** An attach that was too late for an answer was counted only if the relay had its keys, and even then without its other legs.

**Fix.** Up to 1,024 such attaches wait until nobody else needs public-key work. They are then checked and counted whole.

**Test.** `StrayUplinks.SoIsAStrangersWithItsOtherLegsAndAForgeryIsNot` and `SearchedBills.HaveAStrangersAttachThatWaitedAtAPausedRelay`.

**Cost.** At most 1.3 MB for each worker, and idle time.
