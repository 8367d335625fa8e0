# Sound disks told a relay of 0.4.0 that they were lost

**Found by** a model that tested from outside, as chest-6.

**How it showed.** A site of six was retired, and a relay of 0.4.0 lost its disk meanwhile. It recorded the loss of three upgraded relays' disks too, so the open days' bills exited 1 for good.

**Cause.** A relay said that its disk was lost if it lacked any of its shards, and a retirement gives each relay new ones.

**Fix.** It says so only if the disk holds nothing, or has lost shards since it was last whole.

**Cost.** None.

**Test.** `MixedCities.OnlyADiskThatWasLostSaysSoToAnOldRelay`, seen to fail without the fix. The tester's script holds.
