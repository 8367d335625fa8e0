# A step for each row, and a camera that stands

**Decision.** Each row of macroblocks may have its own step. A tile keeps the planned one until its rows so far say that it would miss the frame's limit or its floor. The smallest frames leave only when they are whole.

**Status.** It stands. The ceiling has since [become exact for larger reduced frames](hard-ceiling.md).

## The problem

A tile that missed was encoded again, and a small frame's band is most of its time. So the slowest 1% of small frames took 8 to 9 ms, against 0.7.0's 5.

## Options

- **Raising only the price of a bit** needs no change to the format. But it cannot make a tile larger for its floor, and near the coarsest step it works backwards: at twice the price the smallest frames grew by 30 to 60%, and at four times they grew fourfold.
  The guard then has to force its levels through.
- **A step for each row** costs 0.08 bits a row, and 13 for a change. We took it. The rows' shares come from the difficulty map, and what the first rows really took corrects the rest.

| eight clips, two of them standing, on a busy machine | frames with a tile encoded again | ms to the last piece, p50 and p98 | band, dB |
| --- | ---: | --- | ---: |
| 4,400 bytes, one step | 13% | 2.9, 4.7 | 38.43 |
| the same, paced | 0 of 520 | 2.8, 3.3 | 38.44 |
| 1,100 bytes, one step | 18% | 2.6, 4.1 | 34.60 |
| the same, paced | 1.2% | 2.2, 2.8 | 34.55 |
| 9,000 bytes on a shared channel, one step | 16% | 5.6, 7.4 | 39.91 |
| the same, paced | 7% | 5.5, 6.7 | 39.91 |

The rows with one step count frames by their extra work, and the others by `retries`. In the last row most frames are whole, and what is encoded again is mostly the last strip of sky.
On a quiet machine the p99 at 4,400 bytes is 3.0 ms for the town and 1.8 for the highway, against 0.7.0's 4.7 and 5.1. Doubling or halving the margins moved the band by under 0.1 dB.

A second try is not paced. The search over quantisers needs each try to rule some out, and it is what makes the limit sure.

## A hard ceiling

A tile used to leave once the rest fitted at three times their expected size. A test with grain that comes and goes found a frame 22 bytes over. Now a frame of up to five packets is held until its last tile is made, so it is over its limit only if
its coarsest tiles are, or if the floor demands it. That delays its first packet by about 0.27 ms, which the quicker encoder pays for: it is still 0.2 ms sooner than 0.7.0's.

We tried holding a shared channel's larger reduced frames too. Their near road is halved only once, and their first packet came 0.8 ms later than 0.7.0's on the busy machine. So those, whole frames, and pictures that come by rows keep the margin of three.
For them the ceiling is not a proof, though no real clip's frame was over it where a true picture fitted.

The gate on a second's bytes judged a frame by its first tile alone. A sky that was expected to take 48 bytes took 278, and was held back. A fiftieth of the frame's expected bytes now stands beside it.

## A camera that stands

Two real stops were cut from the suburb (with a wiper, and a van that draws up) and the town at night (with crossing cars). These are the mean bytes of the smallest true frames, with the horizon given.

| reference's age | 1 | 2 | 3 | 6 | key frame |
| --- | ---: | ---: | ---: | ---: | ---: |
| standing in the suburb | 459 | 571 | 660 | 871 | 3,721 |
| standing at night | 452 | 609 | 719 | 920 | 2,968 |
| the median of seven moving clips | 871 | 1,260 | 1,522 | 1,898 | 2,608 |

So a standing camera needs half the bytes, and one packet at any of these ages. We expected much of that to be waste on noise, and it is not: it is what moves. The guard takes 15% of it. Nothing that we tried for standing gained (a519c632):

| tool | bytes |
| --- | ---: |
| always trying no motion with no smoothing | -0.5% |
| no smoothing where the reference had no motion | +0.2% |
| a bit's penalty on smoothing | 0 |
| dearer modes, or cheaper ones | +1.2%, +0.9% |
| fewer searches, or fewer intra tries | +0.6 to +5% |
| the search of speed 6, in 1.4 times the time | -1.4% |

What a standing camera did gain is time. Asked for one packet, the night's frames were mostly encoded twice or more, and took 1.5 times as long as 0.7.0's.

## A picture that was not the camera's

The outside check once reported `not_the_cameras` for frame 768, at the RTP viewer only, with 10% of its blocks wrong. The check was wrong. The frozen reel bears the label 0, and so does the first picture after it.
The last frozen picture was taken for that one whenever it was shown over 33 ms after its capture, which the viewer that encodes again is likeliest to do. Held against picture 768, a reduced frozen picture has 10.5% of its blocks wrong.
That run's record is gone, so the match of the figure is our evidence. The pixels now decide between those two, and the picture's age is judged by the one that it is.
