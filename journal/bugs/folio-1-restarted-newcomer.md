# A new site's restart recorded the loss of every disk

**Found by** a model that tested from outside, as folio-1. It came with [our own fix](chest-8-loss-in-a-mixed-city.md).

**How it showed.** A site on the new release was added to five of 0.4.0 that were in their first run. It restarted once during the change, and every bill of the open days exited 1.

**Cause.** The restart made it count empty disks. The old relays said that their disks were lost, as they [do in a change](chest-5-old-relay-lost-again.md), and it had never seen them hold anything.

**Fix.** Such a relay also says that its disk has caught up, in a flag that we had ignored. Its disk is lost only if that flag is missing. This replaces the fix of chest-5.

**Cost.** None.

**Test.** `MixedCities.ANewSiteThatRestartsDoesNotTakeOldRelaysInTheirFirstRunForLost`, seen to fail without the fix. The tester's script holds.
