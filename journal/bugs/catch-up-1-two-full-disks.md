# A relay stayed behind after one of two full disks got room

**Found by** an existing test, when the fix for [office-3](office-3-damage-in-a-change.md) changed the order of pulls.

**How it showed.** In a city of three, a relay restarted while both other disks were full. It caught up if one of them was freed, and never if the other was.

**Cause.** One home that cannot store the new incarnation may count towards a catch-up. That place went for good to the first such home, even once it had room.

**Fix.** The last such home counts, and the one before it is pulled again. No more than one counts at any time, as before.

**Cost.** None.

**Test.** `Replica.ARestartedHomeCatchesUpWhicheverOfTwoFullDisksGetsRoom`.
