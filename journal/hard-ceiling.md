# A frame's ceiling, and what no encoder can promise

**Decision.** A frame that is over its limit at its coarsest gives the tiles that have not left to the softest grade. On a shared channel, no byte of a reduced frame leaves until the rest is known to fit.
Whole frames, and pictures that come by rows, still leave on a forecast with a threefold margin.

**Status.** It stands.

## The problem

The ceiling [was hard only for frames of up to five packets](row-pace.md). We looked for real overshoots first, with seven clips that cut to one another every twelve frames and references of any age.
Of 2,000 frames with limits of 6,000 to 14,000 bytes, one was over although the smallest true frame fitted, by 1%. The cause was not the margin. The frame's grade was chosen by a forecast, and never changed for its limit.
Grain in the rows that the forecast does not sample shows the same fault at will.

## What can be proved

Suppose that a tile leaves, finer than its coarsest, before the band has been looked at. A band can then come for which the smallest true frame is just the limit, and the frame is over. So an exact ceiling means that nothing leaves before the band is encoded.
A whole frame's first packet leaves after 0.3 ms, and its band is done after about 1.5. A picture that comes by rows sends its sky before its band has been captured. For those, an exact ceiling and an early first packet exclude each other.

A reduced frame waits for its band anyway. Only the road below is unknown, and its softest form is a sixteenth of its pixels.

| 7,500 bytes on a shared channel, on one busy core | ms to the first packet, against 0.7.0 | encoding | exact |
| --- | ---: | ---: | --- |
| leave on the forecast | -0.45 | 0.83 | no |
| hold the frame whole (3a3bd2a3) | +1.04 | 0.83 | yes |
| encode the softest road first, to know its size | +0.53 | 0.88 | yes |
| the same, and `shrink()` sums pairs of columns | +0.41 | 0.84 | yes |
| **the same, at the usual speed of search, for 1% of bytes** | +0.06 | 0.77 | yes |

One clip of the seven has a sky of over a packet, which used to leave alone and now waits for the band. It adds about 0.3 ms to that mean. The busy machine was up to twice as slow as an idle one.
On the seven clips that were not tuned on, the first packet is 0.09 to 0.13 ms later than 0.7.0's. **With SSSE3 it is 0.85 ms later, where it had been level:** that is the price of the proof on such a processor.

- **Holding, with the road on the second thread,** would hide the wait. But the road is then planned before the band's size is known, so frames were 3% under their aim and 3 to 6% were encoded again. And a car with under four cores has no second thread.
- **Dropping a frame that would be over** makes any ceiling hard. It turns a packet too many into a sure miss, so we did not build it.

## Whole frames

Their tiles wait while three times the forecast of the rest could pass the limit. What has waited can now be halved too, so such a frame is over only if the rest at its *softest* takes over three times the forecast of it at its coarsest.
The last piece carries the frame's coverage, so a frame may begin whole and end reduced. After that the grade stays the softest for a second, as after any other change. None of the 2,000 frames is over now.

## A picture that freezes

The test of a frozen picture failed after the new filter, with one frame of 22.4 kB. The old code had the same fault, and passed by luck: with other lengths of road before the freeze it gave 24.6 and 26.7 kB.
A frame could borrow 70% unless its step was 6 or less, but sharpening meets the sensor's noise at steps of 7 to 11 too. Now that step is 16, and the largest of 240 such frames has 18.1 kB. Real clips did not change.
We first let no frame borrow that was finer than the last one, which still gave 24.8 kB: the size jumps at a step that stays.
