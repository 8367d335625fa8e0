# The ledger's answers set the outbox's pace

**Decision.** At most 16,000 of a relay's own totals are unanswered at once, and reports have as much room again. The rest wait by key, where a newer total replaces the older.
Each retry that is saved earns two more. This replaces the fixed 2,000 retries a second.

**Problem.** Past capacity, four of seven runs ended with up to 22,800 sure bills that differed from the generator's count, two minutes late, in 2.2 GB.

**Finding it.** 110,000 cars on 8 quiet cores showed nothing. Seven workers on six cores, which starves the ledger's threads, made it fall behind in three runs of three:
`capacity.py --only cars --cores 6 --set 'workers = 7' --cars 110000 --cars-per-s 20000 --seconds 8`. We sorted the cars by the sign of each difference, and by whether their last report was acknowledged.

| seconds after the load | entries waiting | bills too low | bills above the generator's count |
| ---: | ---: | ---: | ---: |
| 7 | 246,933 | 62,864 | 7,442 |
| 81 | 99,133 | 25,395 | 7,893 |
| 146 | 0 | 0 | 7,893 |

So no count was lost, and there were two faults.

1. *The relay's.* The outbox handed the replica every total and every repeated report. The replica's queue filled with totals that were already out of date, and it refused 4 to 6 million.
   The outbox remembered each for 10 s, answered or not, and then drained at 2,000 a second. Sure bills stayed low for over two minutes.
2. *The generator's.* It stopped reading when it gave up, 15 s after the load. All 7,893 were among the 82,872 cars that had given up, and differed only in downlinks: by one receipt of 62 bytes in the one that we looked at.
   The relay had sent those, so the bills were right. The generator now reads for 2 s more, and says how many cars gave up.

| 110,000 cars, on a shared machine | before, two runs | after, one run |
| --- | --- | --- |
| entries refused | 6.2 and 5.6 million | 0 |
| reports acknowledged | 14 and 9% | 100% |
| memory | 2,037 and 1,889 MB | 965 MB |
| bills that differ at the first query | 110,000 and 70,306 | 0 |

**Not chosen.** More retries alone would have mended the two minutes, and fed the collapse. A report that finds no room is merged without an acknowledgement, since its car repeats it anyway.

**Wrong guess.** We expected cars that gave up to be billed too little, for uplinks that the kernel had dropped. Each had got a late enough report through.

**Settled later on a small relay.** The known issues still said that a loss was not ruled out, since no run had shown both generators on one fault. So two workers on one core got 32,000 cars,
about four times what they serve. The other two homes were paused from the end of the load until 1.5 s before the cars gave up. The two generators took turns, on a busy machine.

| the generator | cars that gave up | bills above its count, in downlinks only | bills below its count |
| --- | --- | --- | --- |
| stops reading when it gives up | 32,000 and 32,000 | 18,285 and 0 | 0 and 0 |
| reads for 2 s more | 31,428 and 13,132 | 0 and 0 | 0 and 0 |

Without the pause no car gave up, and both agreed with every bill. So the difference was the generator's. It now reads on after every run, since a repeated report can have a late receipt too.

**Left then.** Beyond a million waiting entries, further ones went to the disk and waited there for a restart. [They are now shelved](outbox-shelf.md).
