# A change of sites during the upgrade recorded a loss that never happened

**Found by** a model that tested from outside, as chest-5.

**How it showed.** A relay of 0.4.0 got a new disk, and caught up. A site was later retired, and the open days' bills exited 1 for good.

**Cause.** Until it restarts, such a relay says that its disk is lost whenever it is behind, as after a change of sites. The new release took it at its word.

**Fix.** Its hellos also say that the disk has caught up, and that now counts.

**Wrong guesses.** We first went by sightings of the same life. A relay's own mended a retirement, but a new site had none. Those of others mended that, until [there were no others](folio-1-restarted-newcomer.md).

**Cost.** None.

**Test.** `MixedCities.AnOldRelaysDiskThatHasCaughtUpIsNotLostAgainInAChangeOfSites` and `MixedCities.ANewSiteIsToldThatSuchDisksHaveCaughtUp`, both seen to fail without the fix.
The tester's script holds in both forms.
