# The smallest frame is set by what must show

**Decision.** A patch that fails [the guard](small-things.md) gets one level at a time, the one that does most for its bits. One that failed by far is mended well past the limit. The softest grade may go to a step of 149.

**Status.** It stands. It gains less than we hoped, and this entry says why.

## The problem

Nearly all frames on a shared channel are the smallest that are true, and a jam skips a third of its pictures for want of room. With a reference three frames old, the mean of seven clips was 1,750 bytes:
18% for modes and motion in the band, 54% for its levels and their patterns, and 25% for the halved sky and road. [Better predictions and contexts](calm-filter.md#what-lost) gained next to nothing.

A coarser step should help, but the guard took it back. It moved a failing patch 12 grey levels in the picture that the quantiser aims at, which bought several levels where one would do.

| the band's coarsest step, with the halved tiles' in proportion | no guard | moving the patch | in moves of 4 | one level at a time |
| --- | ---: | ---: | ---: | ---: |
| 131 | 91% | 100% | 98% | 96% |
| 158 | 74% | 92% | 86% | 84% |
| 177 | | 96% | | 80% |

The last column has the new loop filter too, which is under 1% of it. In noise of 40 grey levels at a step of 158, a band took 2,900 bytes in place of 13,700.

## What that 16% really cost

`far_cars` still kept the promise on every clip. But it had never asked for the smallest frames, and nobody had measured *faint* road users in them. The old guard's overshoot had been keeping those:
a motorcycle of 20 grey levels that is mended just to an error of 11 has 9 left, which is under half.

| the town at night, smallest frames, 20 grey levels | bytes | cars kept | motorcycles | pedestrians |
| --- | ---: | ---: | ---: | ---: |
| before | 1,330 | 88% | 81% | 95% |
| one level at a time, step 158 | 1,194 | 77% | 59% | 88% |
| the same at step 131 | 1,309 | 82% | 63% | 91% |
| step 158, and a limit of 10 in place of 11 | 1,236 | 84% | 67% | 93% |
| step 158, and a margin for patches that failed by far | 1,227 | 84% | 74% | 92% |
| that, and a weaker loop filter | 1,227 | 87% | 78% | 94% |
| **that, and a limit of 10.5** | 1,256 | 89% | 80% | 95% |

We would not buy bytes with road users, promised or not, so we took the last row. The step then gains only 2% beyond 149, for 0.25 dB. The sky's coarsest step rose by a third too, which is 3.5% of the frame.

In the end `far_cars --bytes 300` gives frames that are 5 to 7% smaller on four tuning clips, and 13% for the town. On four clips that were not tuned on they are 3 to 5% smaller, and keep as many faint road users as before, within 2 points either way or better.
Their band is 0.2 to 0.3 dB less sharp. Frames that are asked for four packets have a band that is 0.37 dB sharper instead, which is 7% of bytes.

**What stands in the way.** At the same step, the guard is a fifth of these frames, and no wider dead zone or higher price of a bit took them more than 4% further down: the guard puts back what the quantiser drops.
It cannot tell a faint motorcycle from a faint branch. Much smaller frames need a narrower band, a looser limit, or something that knows what it is looking at.

## What went wrong

- The first version chose the level whose worth was most over its cost. When two pixels of a patch lie in the last macroblock, no level is worth its cost, so it chose cheap ones that did nothing. A motorcycle across four macroblocks kept 14 of its 40 levels,
  and the test of every place caught it. Judging by cost over worth, and mending at the finer steps too, gives at least 23.
- Larger changes of one level did not cure that, and nor did any setting of the loop filter, which we blamed first again.
