# `recover` counted a new site as a lost disk

**Found by** a model that tested from outside, as ember-8. Release 0.4.0 refused too. It is partly open.

**How it showed.** While a site was added, one or two others were down or lost, which is within the cover. `sidelink recover` refused, and with `--accept-loss` it recorded a loss that had not happened.

**Cause.** An empty relay learns who is new only from a pull, and it began none while too many disks seemed lost. Apart from that, once one home had moved a shard, the count dropped the earlier homes and
with them the knowledge of who was new.

**Fix.** An empty relay that would count itself past the cover first pulls from the homes in reach. So `recover` passes, and the sound homes catch up.

**Undone.** We also kept the earlier homes to tell who is new after a shard had moved. The tester's script then held in its three forms, but it gave [a sure, low bill](slate-1-newcomer-that-had-voted.md).
Without that, the empty disks catch up on 0 to 83 of their shards in the test's scenes, and wait for a missing site.

**Cost.** Those pulls may have to be repeated. Until they end, which takes as long as copying the ledger, `recover` still refuses. Only an upgraded relay can say who is new.

**Test.** `KnownBugOfNewSites.EmptyDisksDoNotCatchUpWhenAnotherSiteIsDoneWithout` checks the part that is mended, and expects the rest to fail.
