# An empty replacement ended the doubt of an accepted loss

**Found by** a model that tested from outside, as ember-2. [ember-4](ember-4-restore-ended-a-doubt.md) has the same cause. Release 0.4.0 never ended such a doubt, so it did not have the bug.

**How it showed.** Three of seven disks were lost. One relay started empty and went down again, and the loss was accepted without it. When it returned, the bill was sure and low. The same
happened if the replacement caught up under 0.4.0 and was then upgraded, or if a backup with the loss was restored on relays that were all new.

**Cause.** A disk passed for the one that was written off if it had held any shard since the life that was written off. The empty relay had caught up on other shards in that very life. A file of
0.4.0 does not say when it began, and was taken to have been there for ever. Relays that are all new count their lives from the start again.

**Fix.** A file keeps the lives that ran on it, and the one that was written off must be among them. Lives have 36 random bits, so that names the disk. It must also have held the shard: a disk that is about
to hold one by a catch-up alone first writes a row that disclaims each accepted loss of its site there.

**Wrong guess.** We first kept the comparison of lives, and counted a migrated file from its upgrade. That cured the tester's scenes, but not a backup that is restored on new relays which have already run.

**What lost,** on paper.

- To ask whether the disk held the shard when its life began fails a sound disk that was only cut off in its first life.
- To record the last life in which the site was seen with the shard does not work, since sightings of earlier lives are joined. It also needs a witness.
- To count a migrated file from its last life under 0.4.0 still passes an empty relay that was written off while cut off, and caught up in the same life.

**Cost.** A new disk reads each shard's losses once more before it votes, and the record has up to 528 more bytes. The true disk no longer ends the doubt if it went missing on 0.4.0.
The first form of the rule [also failed others](flint-4-life-that-no-disk-stored.md). Such a disk's entries are still copied.

**Test.** `AnEmptyDisk.ThatCaughtUpOnOtherShardsDoesNotPassForTheOneThatWasWrittenOff` and `AcceptedLoss.AReplacementThatCaughtUpOnTheOldReleaseDoesNotPassForTheLostDisk`, both seen to fail without the
fix. `AcceptedLoss.StaysInDoubtWhenItsBackupIsRestoredOnRelaysThatAreAllNew` failed under the first rule. Two more of `AcceptedLoss` show that the true disk still ends the doubt. The tester's scripts hold in all three forms.
