# Founders, retired relays and returning disks

These mend faults of the [epochs](ledger-epochs.md).

## A relay is not ready while a move may count on its earlier disk

**Problem.** About one storm of overlapping changes in a hundred ended in doubt. In the trace of seed 2050, an epoch was decided many seconds after its founders had been filled.
Four of them had meanwhile lost their disks in turn, and three had called themselves ready: old homes by catching up in the old epoch, and newcomers by having no shard. We had
guessed that the count was too strict. It was right, and "ready" was false.

| option | outcome |
| --- | --- |
| Refuse a proposal whose founders have restarted | On paper. Paxos must finish a proposal that may have been chosen. |
| Count a founder as sound if it has caught up in the sealed epoch since | On paper. Its earlier life may have voted in the new one. |
| A new life is ready only once it has seen each shard without a seal that it has, or that its city file gives it | Chosen (830e22e2). Hellos name their sender's seals. |
| The same for every shard of the fleet | On paper. Every relay would greet every other, and one dead shard would keep all from being ready. |

Seeds 2003 to 2502 now all hold, where 2003, 2050 and 2107 had failed. Of about 800 fresh ones, 77003127 still ends in doubt, with no entry missing. There a founder is ready
too early, probably because its own city file no longer gives it the shard. A stand-in for a dead home has the same gap. The homes could tell such a founder; that is not built.

`bench/ledger/seeds.sh` ran 4,800 fresh seeds of the six storms in seven minutes with eight jobs, and found only that one. A seed's profile is flat, with a quarter in the allocator,
so we found no cheap way to make it quicker. Spin's search of five homes, two movers and a death did not finish in 400 s.

In a later search of eight storms, 42,200 fresh seeds held, and none lost an entry or gave a low sure bill. Four of about 5,200 storms of overlapping changes ended in doubt, and were not traced:
530003537, 530008347, 530026138 and 530029949. Ten past the cover failed because the model's bill did not wait for a moving shard, as the real one does. They hold now that it does.
In single runs, a larger cache in malloc made seeds about 1.4 times as quick, and a profile-guided build about 1.5 times as quick again.

## A dead retired site delayed its own moves

It counts as alive for 2.5 s. With retired homes last among the movers, its shards left in 3.7 s in place of 5. With them last among the sources of copies too, it takes under 3 s.

## A retired relay that is down is still waited for

Release 0.5.0 took it for a lost disk. But a relay that is gone looks just like one that was only down as it was retired, and that one may have the last copy of an entry after two lost disks.
Going on would then cost a doubt within the cover, or a low sure bill if those disks were put back unseen. A test now keeps that case. A shard could acknowledge meanwhile,
under a doubt that the relay's return or `recover` ends. That would also end J30, and is not built.

The counterexample is in the two tests of `PutBackBesideARetiredRelay`. The homes are A to E.

1. C and D are cut off, and A, B and E acknowledge an entry.
2. E stops, and is retired. A and B are put back to just before the entry, which is within the cover.
3. A to D now hold what they would if the entry had never been written, and A and B had only restarted.

If they wait and E returns, the entry is billed. If they do without E, a sure bill lacks it. Spin finds the same for three homes, as `FEWER_IN_A_COLD_START`. So the rule of 0.5.0 cannot come back.
It was safe only because a retirement then used up one of the two disks that are covered.

We looked for stalls that this argument does not explain. Of 450 storms, 46 retired a relay that died at once, and 42 of those ended waiting. In each, the dead relay was still a home, and too few of the
others had caught up to vouch. Those storms restart about two relays a second, and the shards need up to 3 s to leave.

| option, weighed on paper | why it lost |
| --- | --- |
| Accept the loss unasked, if the other two disks are known to be lost | It does nothing for mere restarts, and gives doubtful bills within the cover while E is only down. |
| Accept it unasked in every case | Bills that `recover` makes exact would be in doubt for good, unless a new row could end such a doubt. A sure bill would still need a person. |

**The warning** of an accepted loss named only the site that was done without. It now names the other lost disks too, from rows that 0.5.0 passes over. Recording those as losses of their own would have kept the doubt
after the missing disk's return.

## Which ledger a returning disk joins

It used to join the ledger whose fingerprint the city file gave. After a further change no ledger had that, and the disk stayed out. After a change back the old ledger had it,
and one old disk drew in every relay that restarted. Now the homes of a shard decide (bf599af3): a relay that has caught up on nothing joins the ledger in which a majority hold it. If all
are heard, it joins the one with more that serve, or else more that hold. Of 14 histories, 11 failed before, and one afterwards. In that one the old disks testified that the
others had been put back, so a disk of another ledger is no longer a witness.

## A file in the middle of an old change

It was migrated and then refused, so no release could run on it. It is now refused first (17819f04), and can still be read or restored from. Opening it as a lost disk was
weighed on paper: a fleet that was all upgraded in such a change would be in doubt for good, where finishing the change with the old release costs nothing.
