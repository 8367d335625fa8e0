# A displaced home returned, and nobody copied its entries

**Found by** a model that tested from outside, as ember-1. Release 0.4.0 had it too. It is partly fixed.

**How it showed.** While a sixth site was added, two disks were lost, and the loss was accepted without site 4. Site 4 returned with every entry, and five of 24 cars stayed short. The bill exited 1.

**Cause.** The change had taken those cars' shards from site 4, and a shard that has caught up pulled only from its homes.

**Fix.** A home also pulls from a written-off site that is no home now, once in each of that site's lives.

**Cost.** One more pull for each such shard and home.

**Test.** `LossInAChange.TheEntriesOfADisplacedHomeAreCopiedWhenItReturns`, seen to fail without the fix. In the tester's script no car is short now.

**What is left.** The doubt does not end, and days that were closed meanwhile are not copied. Only the returned relay can say that its disk is the lost one. It never sees that shard's record of the loss, and it
forgets that it held the shard as soon as the change has finished. To take its word from a hello would also pass an upgraded replacement, whose file claims every shard, and that is
[a sure bill that is low](ember-2-replacement-passed-for-the-lost-disk.md). `KnownBugOfChanges.ADisplacedHomeThatReturnsEndsNoDoubt` shows it.
