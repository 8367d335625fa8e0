# A power cut during a change of sites makes sound disks of 0.4.0 pass for lost

**Status.** Replaced by [refusing old relays](../old-relays-and-new-disks.md).

**Found by** a model that tested from outside, as latch-9. It is open.

**How it shows.** A half-upgraded city adds a site, and every relay loses power before the change has finished. Its relays of 0.4.0 were in the first run on their disks. A loss is recorded,
so the open days' bills exit 1 for good. No byte is lost.

**Cause.** Such a relay [calls its disk lost during a change](chest-5-old-relay-lost-again.md), and also writes that to its file. After the restart it says so in a new life, in which nobody has
seen it hold anything. Its hellos are then those of a relay that was really emptied.

**What was tried.** The tester's script still fails with the fix of chest-5, since the relay has forgotten that its disk had caught up. Two rules were weighed and not built, since each could give a sure bill that is low.

- Only disks that know themselves to be emptied could record the loss, as in 0.4.0. That release does not count a retired disk, and always takes one empty disk for a new site's.
- A hello that names our earlier life seems to show a disk that was kept. But an emptied relay learns such lives from any survivor.

A third rule was built, and taken out again. A relay of 0.4.0 says in its replies whether a change is under way, and so whether its file is from before the change. We took such a file for sound if its site had been
seen with shards. That cured the tester's script and the expected failure. But on real relays, two that were emptied just before the change said the same, and the bill was a sure 0 for 2,210 bytes.

A false doubt is the lesser harm. Restarting each relay of 0.4.0 once before the change avoids it, and so does finishing the upgrade first.

**Test.** `KnownBugOfMixedCities.OldRelaysInTheirFirstRunAreTakenForLostAfterAPowerCutInAChange`.
