# An empty replacement ended the doubt of an accepted loss

**Found by** a model that tested from outside, as ember-2. Release 0.4.0 never ended such a doubt, so it did not have the bug.

**How it showed.** Three of seven disks were lost. One relay started empty and went down again, and the loss was accepted without it. When it returned, the bill was sure and low. The same
happened if the replacement caught up under 0.4.0 and was then upgraded.

**Cause.** A disk passed for the one that was written off if it had held any shard since the life that was written off. The empty relay had caught up on other shards in that very life. A file of
0.4.0 does not say when it began, and was taken to have been there for ever.

**Fix.** A disk that is about to hold a shard by a catch-up alone first writes a row that disclaims each accepted loss of its site there. A file of an earlier release counts only from its first life
under this one.

**What lost,** on paper.

- To ask whether the disk held the shard when its life began fails a sound disk that was only cut off in its first life.
- To record the last life in which the site was seen with the shard does not work, since sightings of earlier lives are joined. It also needs a witness.
- To count a migrated file from its last life under 0.4.0 still passes an empty relay that was written off while cut off, and caught up in the same life.

**Cost.** A new disk reads each shard's losses once more before it votes, and the record has eight more bytes. A disk that went missing on 0.4.0 no longer ends the doubt, though its entries are copied.

**Test.** `AnEmptyDisk.ThatCaughtUpOnOtherShardsDoesNotPassForTheOneThatWasWrittenOff` and `AcceptedLoss.AReplacementThatCaughtUpOnTheOldReleaseDoesNotPassForTheLostDisk`, both seen to fail without the
fix. Two more of `AcceptedLoss` show that the true disk still ends the doubt. The tester's script holds in both forms.
