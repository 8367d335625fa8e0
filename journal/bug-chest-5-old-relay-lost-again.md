# A change of sites during the upgrade recorded a loss that never happened

**Found by** a model that tested from outside, as chest-5.

**How it showed.** A relay of 0.4.0 got a new disk, and caught up. A site was later retired, and the open days' bills exited 1 for good.

**Cause.** Until it restarts, such a relay says that its disk is lost whenever it is behind, as after a change of sites. The new release took it at its word.

**Fix.** A relay of 0.4.0 holds each shard with which anyone has seen it caught up in its present life. If that is learnt after it was merged, it is merged again.

**Wrong guess.** At first only a relay's own sightings counted. That mended a retirement, but a site that was added had none, and the tester's script with `--add` still failed.

**Cost.** At most one more comparison of digests for each shard and such relay.

**Test.** `MixedCities.AnOldRelaysDiskThatHasCaughtUpIsNotLostAgainInAChangeOfSites` and `MixedCities.ANewSiteLearnsFromOthersThatSuchDisksHaveCaughtUp`, both seen to fail without the fix.
The tester's script holds in both forms.
