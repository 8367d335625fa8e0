# Knowing a replay for longer, and not losing it again

This changes parts of [live only on evidence](liveness.md).

**The problem.** A loop passed for live once after a restart, and always if it was over 3,600 pictures long. Blends of old pictures passed, and so did
stretches of loops that had been noticed. Tests showed the first three, and `bench/liveness/measure.py` the last.

The cases are that benchmark's, without direct sensors and cameras under 1 Mbps. Each picture's cells were stored and given to the real judge, so that a rule could be
tried in seconds. Seeds 31 and 41 were tuned on, and have 11,465 stale pictures. Seed 51 was looked at three times. Seed 61 was first run after the last change.

**A mistake.** That rig gave the judge a small stand-in picture, so every encoder seemed to have ample bits. A comparison with the benchmark's own judge showed it, after the rules
were chosen. The next table is from the mended rig. The later sections' figures are not, and serve only to compare options. Checked again, the old limits for a camera
in doubt still gained nothing and cost 158 healthy pictures, and 0.7 was still the sketches' share that cost none.

| before, and now | seeds 31 and 41 | seed 51 | seed 61 |
| --- | --- | --- | --- |
| stale pictures called live | 46 to 7 of 11,465 | 57 to 6 of 5,716 | 21 to 8 of 5,747 |
| the same with a restart as the fault begins | 351 now | | 1,556 to 39 |
| healthy pictures withheld | 2,605 to 2,583 | 2,250 to 2,190 | 1,606 to 1,595 |

So the aim of 0.1% is still missed on the held-out set. Of the 21 that pass, 18 come from cameras that blend or interlace, mostly before the first doubt, and three from a dimmed loop.
We have no proof that they must.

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
Most that sketches miss are dimmed or blended, where an encoder's errors are as large as the movement.
That stays open. We had no footage of one road driven twice, so false matches there are not measured.

## Echoes, and sketches in step

The blends that still passed showed a plain ghost, such as a second billboard. Distances miss it, since it is a small part of the picture. So we take out of a picture what the last three explain,
and correlate the rest with each old one. These sets are H.264 only, and half of their cameras blend or interlace. Seeds 71 and 81 were tuned on, and 91, with other stretches, was not.

| before, and now | seeds 71 and 81 | seed 91 |
| --- | --- | --- |
| stale pictures called live | 19 to 2 of 8,258 | 8 to 2 of 2,784 |
| of loops, with a restart as they begin | 37 to 3 of 4,789 | 2 to 0 of 1,271 |
| of freezes and shuffled buffers, with that restart | 120 to 98 of 3,469 | 74 to 67 of 1,513 |
| healthy pictures withheld | 1,505 to 1,505 | 629 to 637 of 5,512 |

The eight more are under a wiper, in the sunset clip that itself freezes. Correlating only signs, or taking out the mean picture too, told the two apart worse. Renewing a doubt by a weaker echo gained nothing.
A wiper echoes too: a lower threshold caught one more picture and cost ten healthy ones. So what is left is a limit of this measure, which is no proof for every measure.

It has a cost that these sets did not show. A scene that truly repeats can raise a doubt by its echo, and then keeps it. ffmpeg's test pattern is now withheld after 4 s, and was after 4 or 7, by its key frames.
Demanding that the picture also change by a tenth more than the last did, or that the echo rise by 0.15, did not spare it, and let one and three more stale pictures pass. We had no footage of a long fence or tunnel.

A sketch that is only a little nearer now matches if the 16 before it suit the last 16 pictures better forward than backward. A share of 0.85 cost no healthy picture against 84,000 sketches, and 0.93 cost 92.
Shuffled buffers have no order, and a blend of two is like no single sketch. That stays open, and more memory would mend it.

## Order after a restart

We had guessed that only more memory would find shuffled buffers after a restart. But their lack of order is itself the evidence: among a live camera's last four pictures, the older is the
less like the newest. That is demanded only for a run's first 96 pictures, after which each buffer has come again and full edges find it. These are 29 H.264 cameras of seed 31, of which only five shuffle.

| a doubt is raised if an older picture is nearer, by a share of | stale called live | healthy ones withheld, of 3,190 after a restart |
| --- | ---: | ---: |
| never | 35 | 729 |
| 1 | 0 | 1,467 |
| 0.95 | 7 | 1,021 |
| 0.9 | 10 | 784 |
| **0.9, and 1 keeps it** | 1 | 884 |

So a restart costs about five more healthy pictures. The share was chosen on that set. A fresh one, seed 101, passed none of 4,656 stale pictures with or without the rule, so it confirms nothing.

The same buffers can also be shuffled two minutes into a run, when they too are only sketches. We had listed that as a guess. A test then showed 14 of 30 such blends
as live, since the sketches raised a doubt and nothing kept it. Order is now also demanded for the first 96 pictures of a doubt, and none of the 30 passes.

## The benchmark saw only a new car

No clip lasts two minutes, so the benchmark never met the rules that need older sketches, although a real car nearly always has some. Its judge now begins with 4,000 blank pictures.
`--age` puts those later, which leaves only sketches of what came before. Healthy pictures below are of seed 111, at 2 to 4 Mbps. The stale ones are of seed 121 with `--age 140`,
from a copy of the script in which all 88 cameras shuffle, at 1 to 4 Mbps, and 51 blend or interlace.

| order is demanded | withheld by day, of 5,508 | at night, of 1,160 | dimmed, of 2,592 | stale called live, of 6,600 |
| --- | ---: | ---: | ---: | ---: |
| never, in a new car | 5 | 3 | 675 | |
| only after a restart | 17 | 3 | 754 | 700 |
| also in a doubt in which a sketch has matched | 17 | 3 | 754 | 508 |
| **also in any doubt** | 39 | 3 | 763 | 456 |

So that rule costs 0.4 points by day, which takes us past the aim of 0.5%. All of it is under flicker, whose pictures are never in order, so a chance doubt can last its full 96 pictures.
The narrower rule cost nothing, but passed 52 more stale pictures, and so it lost. We did not trace the step between the first two rows, and the blank pictures may cause it.

The larger finding is the last column. Of those 456, 451 come from cameras that blend or interlace, and the worst passed 63 of its 75. The same cameras passed 29 with a full memory, and 225 after
a restart. Our earlier figures of 0.07% and 0.05% came from sets with few such cameras.

We then tried a doubt whenever a picture changes by 1.15 to 1.8 times the most of the last 40, with and without disorder, laid over the stored verdicts. All 16 settings cost pictures by day.
The mildest left 384 stale ones for 63 more healthy ones in both sets, and the strictest left 129 for 2,558. So the bug stays open.

## A slice that runs on

OpenH264 stops at a picture's last macroblock, and does not say how many bits it used. A second decoder that must fail on the slice less one bit would tell, but it doubles
the work, and an error ends its references. It was not built. So the CAVLC walk is back, without its read-ahead. It runs beside the decoder, also for video that is encoded again.
A thread for every slice took one test from 20 to 48 s of processor time, so slices under 4 kB are walked in line. CABAC has never had such a check, and would need a parser of its own.
We first listed that as a wrong answer. But bytes after a slice's end change no pixel, as a test now shows. They matter only as a hint that the camera has altered
the slice itself, and no parser finds every such change, so the requirements already demand a camera that checks its own buses.
