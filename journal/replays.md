# Knowing a replay for longer, and not losing it again

This changes parts of [live only on evidence](liveness.md).

**The problem.** A loop passed for live once after a restart, and always if it was over 3,600 pictures long. Blends of old pictures passed, and so did
stretches of loops that had been noticed. Tests showed the first three, and `bench/liveness/measure.py` the last.

The cases are that benchmark's, without direct sensors and cameras under 1 Mbps. Each picture's cells were stored and given to the real judge, so that a rule could be
tried in seconds. Seeds 31 and 41 were tuned on, and have 11,465 stale pictures. Seed 51 was looked at three times. Seed 61 was run once, after the last change.
On seed 31 the old rule passed 85 here, where the earlier entry has 43. We did not trace that difference.

## Blends and lost loops

A live picture is most like those just before it. So we compare two distances: from the best blend of two pictures of the last 32, and from the best blend of two older ones.

| rule, with the share of the first distance that the second must be under | stale called live | more healthy ones withheld |
| --- | ---: | ---: |
| before | 175 | |
| 0.6 raises a doubt, and 0.95 renews it for four pictures | 6 | 19 |
| the same, but 0.95 renews it for two | 30 | 13 |
| and 0.8 raises it again for a second | 18 | 13 |
| the same as the second row, without the 12 bands that differ most | 34 | 109 |
| **for two, but for four if the picture matches an old one or the doubt is over 32 pictures old** | 6 | 19 |

The second row failed the test of recovery under heavy print, since chance renewed the doubt. The old second set of limits for a camera in doubt then changed nothing, and went.
On part of the cases, renewing alone took 118 to 16, and raising took that to 6. Raising at 0.8 gained nothing more, and cost 220 healthy pictures. Single pictures in place of
blends passed 21 where blends passed 6. Measuring blends against the last picture gained almost nothing, and taking a sudden change for a cause of doubt cost 140 and gained one.

| | stale called live | healthy withheld by day | dimmed | at night |
| --- | --- | --- | --- | --- |
| seed 51 | 150 to 19 of 5,716 | 966 to 967 of 4,788 | 652 to 664 of 2,304 | 8 of 3,044, as before |
| seed 61 | 86 to 8 of 5,747 | 67 to 70 of 4,636 | 537 to 565 of 1,872 | 0 of 3,336, as before |

So the aim of 0.1% is still missed. All that pass come from cameras that blend or interlace, mostly before the first doubt. We have no proof that they must.

## Sketches

A picture's edges take 8 kB, so keeping them on a disk would write 20 GB a day. A sketch has 168 bytes: a hash, 16 hashes of bands, and 128 sums of edges under random signs.
They replace the hour's set of hashes. Searching a full memory takes 0.6 ms for edges, 0.13 for noise and 0.04 for bytes, and only a frame's last piece waits. Loading it takes 20 ms.

A sketch matches if it is nearer than the recent pictures are, by a share. Each case restarted just as its fault began, which is the worst moment. Healthy pictures were tried
against 128,000 sketches of other stretches, made up to that number by shifting them sideways.

| sums | share | stale called live | more healthy ones withheld |
| ---: | ---: | ---: | ---: |
| **128** | **0.7** | 459 | 0 |
| 128 | 0.75 | 363 | 23 |
| 256 | 0.75 | 364 | 0 |
| 256 | 0.8 | 196 | 50 |

Asking less of the sketches that follow a match took 454 to 363. After that table, a run's first 160 ms were made to prove nothing, since its second picture often passed.
On seed 61 a restart passed 1,765 without sketches, and 136 with them. Most that sketches miss are dimmed or blended, where an encoder's errors are as large as the movement.
That stays open. We had no footage of one road driven twice, so false matches there are not measured.

## A slice that runs on

OpenH264 stops at a picture's last macroblock, and does not say how many bits it used. A second decoder that must fail on the slice less one bit would tell, but it doubles
the work, and an error ends its references. It was not built. So the CAVLC walk is back, without its read-ahead. It runs beside the decoder, also for video that is encoded again.
A thread for every slice took one test from 20 to 48 s of processor time, so slices under 4 kB are walked in line. CABAC has never had such a check, and would need a parser of its own.
