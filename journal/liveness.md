# A camera is live only on evidence

This replaces the entries on the still detector and its mask for print, and the CAVLC walk of [passing through](pass-through.md).
[A later entry](replays.md) adds a longer memory, replaces the wariness in doubt, and brings the walk back.

**The problem.** 0.5.0 took any change for life, and patched each exception. On real clips with drawn faults it called 61% of stale pictures live.

**The rule.** A picture needs its sensor's count, or fresh noise from a sensor that is declared direct, or edges that differ from those of every remembered
picture in over 12 of 45 bands. A V4L2 buffer's `sequence` is not such a count: the driver makes it, and it goes on over old buffers. Noise is off by default, since
an analogue link makes fresh noise over a frozen picture.

## Finding the rule for edges

`bench/liveness/measure.py` made the cases. The first set had four clips by day and one of an unlit road, in 112 cases. Each row has the threshold that let no plain fault
through at 1 Mbps or more, and gives the healthy pictures withheld at 2 Mbps or more.

| what an edge's change is measured against | day | dimmed | unlit road |
| --- | ---: | ---: | ---: |
| a fixed level, and a share of its light and height | 15% | 100% | 42% |
| the median change | 59% | 100% | 15% |
| the picture's mean contrast | 0.9% | 37% | 18% |
| the same with cells twice as wide | 5.9% | 51% | 29% |
| the same without steps downward | 2.5% | 86% | 34% |
| a typical band's contrast, and twice the mean change | 0.3% | 9% | 9% |
| the same with a higher threshold, for safety | 0.4% | 18% | 11% |
| and a lower one where the mean change is tiny | 0.3% | 18% | 4% |

The first two rows' thresholds also had to stop shuffled buffers. We did not use the quantiser, since only some of our decoders can give it. The bit rate stands in for it,
and that is this design's weak point: at 0.5 Mbps errors were as large as movement, so such a camera gives no evidence at all.

- Demanding over 8 of 80 columns stopped tall, narrow print, for 0.2 points at night. Demanding 16 cost 9.
- A blend of the last picture and an old one is new to every comparison, so it has a test of its own. With steps downward in it, flicker cost 12% by day.
- A floor of 6 + 6 times the mean change let a loop through on a drawn unlit road, so it is 5 + 9 times.
- A doubt that grew with each jump made recovery slower than a test allows.

## Each held-out set taught us something, and so became a tuning set

Each had a new seed, and footage that no earlier run had used. After the second, that meant other stretches of the same clips.

| set | stale pictures called live | why, from the pictures | the change, and its gain on the sets so far |
| --- | ---: | --- | --- |
| 1 | 126 of 11,376 | Print took the encoder's bits, and a near-black road came out as blocks that came and went. | Allow for print's contrast: from 115 to 13 in the dark, while dimmed pictures with print went from 18% withheld to 42%. |
| 2 | 150 of 9,588 | Flicker over a forest, or over headlamps, overloaded the encoder. | A margin against old pictures that are nearer than that of 160 ms ago: from 170 to about 31, for 0.4 points by day. Nearness alone cost 7% by day. |
| 3 | 47 of 9,620 | Two such loops were noticed, and then lost. | Be warier while in doubt: from 59 to under 8 under flicker and wipers, for 0.25 points there. |
| 4 | 43 of 7,573 | 31 were blends of old buffers at 1 Mbps, and 9 came from one loop on a dimmed road. | None. These are the [benchmark's figures](../docs/benchmarks.md#live-and-dead-cameras). |

So the aims of under 0.1% stale, and of at most 0.5% withheld by day, are not met. No picture of a freeze passed in any set.
Our wrong guess was that a rate of 2 Mbps bounds an encoder's errors. Reading the quantiser is the next thing to try.

The second set also withheld 9.5% by day, all from one clip at sunset. That clip is a recording of a screen, and its pictures show a spinner: it had truly frozen for about
a third of its length. Its dark road lost more under flicker and at a crawl, though. In the fourth set another stretch of it lost 3% as it was, 37% at a crawl and 74% under flicker,
which made 11% of that set's day. No other held-out day clip lost a picture at 2 Mbps or more. Flicker raises the mean change, and with it the allowance for errors.

| the third set, at 2 to 4 Mbps, before the last change | 0.5.0 | evidence |
| --- | ---: | ---: |
| stale pictures called live | 57.6% | 0.76% |
| healthy ones withheld by day | 0.35% | 0 |
| on a lit road at night | 0.15% | 0 |
| dimmed to faint headlamps | 17% | 36% |
| standing, where they are only marked | 24% | 49% |
| by day, under 1 Mbps | 1.4% | 100% |

A direct sensor lost none, but its noise was drawn, so a real one needs checking. Our only unlit road was tuned on, and lost 7%. Drawn unlit roads and bare dashes,
which 0.5.0 showed, now need a count or direct noise.

## A count that begins again

A V4L2 camera whose count has failed is opened again, and any count then seems new. So a loop under fresh noise was live for one pass after each opening. A failed count now
waits for the pixels to show life. That alone left a reset sensor's still scene marked for good, so 4 s of rising counts also do there. A longer loop of a still scene can pass that way.

## Cost

A verdict takes 0.9 ms at 720p, and 1.7 ms with a full memory, on a busy machine. Only the 96 remembered pictures that look most alike are compared in full. It runs beside the
encoder, and only the last piece waits.

A frame that is passed through must now be decoded before its last piece leaves. That also shows where it ends, so the CAVLC walk and the parse-only decoder went, with about 650 lines.
They are last in 177985da's parent. The frame ends later by its decoding, and a whole slice with stray bytes after it now passes.
