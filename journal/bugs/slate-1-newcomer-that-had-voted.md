# A new site that had voted and lost its disk was not counted

**Found by** a model that tested from outside, as slate-1. Our mend of [ember-8](ember-8-recover-counted-a-new-site.md) had caused it.

**How it showed.** A new site voted while two others were down, and then lost its disk, as did one of the two that had seen it. With the other down, `recover` passed, and the fleet's bill was 1,762 of 16,424 bytes with exit code 0.

**Cause.** A newcomer's empty disk was spared also after the shard had moved. But only the present homes guard an entry from then on, and the newcomer may have been one of its three.

**Fix.** That half of the mend is undone. Once a sound disk has moved the shard, a newcomer's empty disk counts like any other.

**What lost,** on paper. A home could go on sparing a newcomer whose present life it had already seen before the move. A home that starts later has seen nothing, and the rule would have had no tester.

**Cost.** Part of ember-8 is open again. That is a wait or a false doubt, and this was a wrong bill.

**Test.** `ANewSite.CountsOnceItCouldHaveVotedWithoutTheEarlierHomes` failed before.
