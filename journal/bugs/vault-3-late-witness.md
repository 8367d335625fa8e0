# A late witness made a disk that had caught up count as lost again

**Found by** a model that tested from outside, as vault-3. Release 0.4.0 did not have it. It came with [the witnesses that are no homes](J1-doubtful-bills.md).

**How it showed.** In a city of five, only site 4 had seen the newest stamp of disk 0. That disk was put back, and caught up from 1, 2 and 3 while 4 was cut off. Later
disks 1 and 2 were replaced, and 4 returned. A loss of three disks was recorded. If 1 and 2 had only crashed, there was no bill until one returned.

**Cause.** On the witness's word the relay gave up every shard, also those that it had regained from a majority.

**Fix.** A relay notes each shard on which its disk may have been counted as sound in this life: it counted the disks itself, or it was pulled from, while behind, by a home
that was behind too. A late witness takes only those shards, and the ones not yet regained.

**What lost.** A first rule spared a relay that had itself counted no disks, and took every shard from any other. That cured both of the tester's scenes, but was wrong in two
ways, which we showed in virtual time.

- Three disks were put back. Two counted the third as sound, and it then caught up from a majority that included them. It was spared, vouched for them in turn, and an
  acknowledged entry was missing with no doubt.
- One shard that was counted cost the relay all the others, so those recorded a false loss.

**Cost.** None on the wire or on disk.

**Test.** `LateWitnesses.*`. The two that follow the tester's scenes fail under the original rule, and the other two under the first rule.

**What is left.** A shard that caught up by counting, as after `sidelink recover`, is still given up when the witness returns. If two more disks are lost just then, the doubt
is false, and if two relays are down, bills wait for one. The relay does not know whether the disks that it counted were put back too, so sparing it could give a sure bill that is low.
`KnownBugOfWitnesses.ADiskThatCaughtUpByCountingIsLostAgainWhenItsWitnessReturns` shows it.

**What was tried for that.** In a city of up to five the witness is itself a home with a copy, so we spared every relay there that was ready. That cured the expected failure. But four disks that had been put back
together then went unnoticed, in `LateWitnesses.FindOutDisksThatWerePutBackSeveralLivesAndHaveRestartedInTurn`, so it was taken out again. A safe rule must know that the disks which were counted had not been put
back. Only their own records of their starts can show that to the witness, and in this scene those disks are lost or down.

**A design that was not built.** A relay could keep the stamps with which the disks that it counted began, and hold them against the witness's sightings. The witness's hello names only the relay's own disk, though,
so it would have to stop serving until it had fetched the rest, and keep all that across restarts. The scene needs `recover` beside a rollback and then two more lost disks, and its error is a doubt, never a low bill.

**A second try.** In a city of up to five, we spared a shard that had been merged from every other home but one. That cured the expected failure, and failed 2 of the 11 tests of `LateWitnesses`.
One of them is new: in `FindOutADiskThatCountedTwoOthersWhichWerePutBackWithItAndAreLostSince` the two lost disks had been put back too, and the bill was a sure 100 of 200 bytes. So it was taken out again.
The design above also needs more in a hello, whose flags are all in use.
