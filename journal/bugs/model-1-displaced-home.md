# A displaced home reads as caught up while its former shards lack it

**Found by** `LedgerModel`, at seed 4000062, in a search of fresh seeds.

**How it showed.** Bills were in doubt, though never more than two relays were behind with a lost disk.

**Cause.** Site 5 was being added, and displaced site 2 from a shard. Sites 3 and 2 lost their disks. Site 2 caught up on the shards that it now has, and was ready. Site 1
then lost its disk too, before the shard had moved. So three of its earlier homes were lost, and the doubt is right. What is wrong is that site 2 said it was ready.

**Wrong guess.** We first blamed the new start of a disk that learns late that it was put back. A trace showed that none had.

**Fix.** A relay whose disk was lost is not ready while the sites are changing. One that was emptied learns of the change from the homes that it catches up from.
It votes and answers as before.

**Cost.** Such a relay is ready only once every relay has caught up. A first rule held the new site back too, though it has no former shards.

**After a restart.** At first only the process knew of its loss, so a relay that restarted during the same change was ready too early again. The disk now records since when it has
held its shards, as of the last time that it lacked nothing. That costs eight bytes. The test restarts the relay too, and was seen to fail without this.

**Test.** `ADisplacedHome.ThatLosesItsDiskIsNotReadyUntilItsFormerShardsHaveMoved`, seen to fail without the fix. The seed, which was an expected failure, is now
`LedgerModel.TheSameWhenADisplacedHomeLosesItsDisk`.

## The search

It ran on a loaded machine, just before the last small change to when a put-back disk starts again. The aim of 100,000 seeds was not met.

| model | fresh seeds | failures |
| --- | --- | --- |
| closing during restores | 54,000 | none |
| the same with single archives | 32,000 | none |
| closing under faults | 180 | none |
| past the cover | 1,350 | none |
| faults within the cover | 720 | this one |

Only the model of archives was shown to catch a bug with its fix taken out ([books-2](books-2-repeat-unseen.md)). The model past the cover now puts disks back in
cities of any size, but its 30 usual seeds pass without the witnesses that are no homes, so that fix rests on its own test.
