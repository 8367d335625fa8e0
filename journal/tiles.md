# Tiles, and a window in place of lower resolutions

## The problem

Encoding, sending and decoding followed each other, and took a third of the 50 ms. And a small frame had a lower
resolution, which erased distant cars from a road that still looked live. Both needed a new format for a frame, so they
were designed together.

The clips are dashcam recordings from public repositories, none of which is in ours. "Day" is the highway enlarged to 720p.
"Hard" is a road through bare trees, sped up and sharpened, with noise, until it gave 34.4 dB. Times are processor time
on a shared machine with more work than cores, where a whole picture took about 9 ms, so only their ratios count.

## Whose reference pictures

The plan was fixed tiles, each with an encoder and VP8's three buffers of its own, and the picture rolled under them to
follow the horizon. On paper that needed a reference and an acknowledgement for each tile, a rule for the buffers that a
half-decoded frame had overwritten, and several headers in a frame of one packet.

libvpx lets its caller replace the last frame. So both ends keep whole reference pictures themselves, and a tile is a VP8
frame that is predicted from the same rectangle of one. A tile can then be any rectangle in any frame, a frame has one
reference as before, and a frame that is never finished has touched only a draft. The price is two copies of each tile. The planner's learning of lags went, because eight frames can be kept and not three.

A decoder that has never seen a tile's size needs a key frame to learn it. It makes one itself: zeros are a valid one.

## The rivals

`bench/contenders` is in 32a89e7. These rows are from the final tiles, on the hard clip, in ms from the start of encoding,
with a 24 Mbps radio. Rows on two threads are by the wall clock, from 292adb9, when the machine had about as much work as cores.

| | first bytes | off the air | decoded | processor time to encode | dB | MB allocated |
| --- | --- | --- | --- | --- | --- | --- |
| VP8, whole, as in 0.2.0 | 9.5 | 15.1 | 18.4 | 9.0 | 34.41 | 49 |
| **VP8, tiles** | 1.3 | 10.0 | 10.6 | 9.7 | 34.22 | 88 |
| **the same on two threads** | 2.2 | 8.2 | 9.0 | 2% more than on one | 34.20 | 79 |
| VP8, whole, on two of libvpx's threads | 7.1 | 13.0 | 16.5 | 12.0 | 34.33 | 49 |
| OpenH264, six slices | 9.5 | 15.2 | 19.9 | 9.4 | 34.70 | 33 |
| the same on two threads | 6.3 | 12.1 | 16.8 | 11.3 | 34.68 | 38 |

One bitstream cannot overlap anything, because both libraries hand over a frame only when it is finished, and slices
did not even decode sooner. x264 can hand over slices, but is under the GPL. The rivals were not put through the street:
there each millisecond costs about 0.4 points of missed frames, and they are 6 to 9 ms behind. With twice as much work
as cores, libvpx's threads took 200 ms for one frame in a hundred.

| whole, then tiles on one thread | decoded | processor time to encode | dB |
| --- | --- | --- | --- |
| the highway at 540p | 14.7, 8.1 | 5.2, 5.7 | 47.77, 48.05 |
| day | 18.7, 8.8 | 8.5, 7.8 | 47.35, 47.16 |
| trees at 1080p | 27.2, 15.3 | 16.8, 14.7 | 35.49, 35.08 |

At 1080p a moving horizon had the encoder make tiles of many heights, for 282 MB of allocations against 108.

## Paying for the cut

Cutting alone cost 0.3 dB, and with the planning it took 10 to 21% more time. These won most of that back:

| | time | dB |
| --- | --- | --- |
| speed 14 in place of 16 | up to 9% more | +0.1 to +0.9 |
| VP8's profile 1 | 4% less | +0.1 to +0.5 |
| skipping blocks whose error is under half the squared step | up to 16% less | about 0 |
| skipping noise too, up to three grey levels | up to 23% less | 0 to -0.7, on easy clips only |
| a second thread that is kept, in place of one for each tile | 10% less | |

The old journal had found profile 1 no quicker, and we had assumed that it was less sharp. The second thread gained
nothing at 540p, where the radio is slower than one core, so it is used only for large frames and on slow computers.

The radio is now the bottleneck, so the time of the first bytes matters most. The band around the horizon is an eighth of
the picture but took a quarter of the time, so it was cut in two, and its far end goes first. We expected that sending the
sky last would leave much decoding after the last packet. In a model of all 120 orders the best was only 0.06 to 0.26 ms
quicker than ours, and that was to go outward from the band, up and down in turn.

Real processes still took 2 ms to decode after the last packet, where `sim` charges 0.55. Most often two tiles were left, and in a
third of frames three or more. Ending the frame with a third, small part of the band gained 0.3 to 0.6 ms in the model, but only for
frames that lose nothing, and those are never late. So instead two threads decode whatever is left: on the overloaded machine
2.1 ms in place of 2.6 for three tiles, and 2.7 in place of 3.8 for four.

A seam showed as a faint line across a clear sky. After smoothing, the error's step at a seam is 5.0 grey levels on the hard
clip, against 3.8 at the next rows of blocks, and was 6.1. We could no longer find one in the pictures.

## Knowing a size beforehand

The window must be chosen before the first tile leaves. The old model knew only the last frames' sizes, which say nothing
about a strip that has been masked for a second. The new one samples two rows of each macroblock, for its detail and its
difference from the reference. Fitted to nine clips, it was within a third of each clip's level before learning anything.

- A repeated picture was refined until it had 1.6 times its size. A frame may now be only one step sharper than the last,
  which took the 95th percentile of the day clip's sizes from 1.45 to 1.12.
- Two encoders gave different bytes for the same input. libvpx reads rows that it never wrote when a picture has a single
  row of macroblocks, so no tile is that low.

## How coarse

`bench/far_cars` paints the cars. The first guess at the horizon's coarsest step was far too careful.

| step | cars of 40 grey levels kept, worst of four clips | view in one packet: day, trees |
| --- | --- | --- |
| 64 | 100% | 2.3%, 1.1% |
| 96 | 100% | 5.9%, 1.9% |
| 122 | 99.97% | 7.3%, 2.2% |
| 158 | 99.96% | 9.9%, 3.3% |

We took 114, which leaves a margin and keeps 98% or more of cars of 20 grey levels. Away from the horizon a frame of the
usual size may go to 177, so that a hard clip keeps its whole view. Looking harder for motion (speed 8) made the day
clip's window twice as large, so narrow frames do that.

## The horizon

Straight slanting edges vote for the points above them. We looked at the windows on six frames from each of 14 clips and the
drawn road, with bends, fog, night and a tunnel. The first version held the far road on all but one: in a city with no lane
lines, the dashboard's edges met on bare tarmac. Rows now count by their upright edges, and there the window holds the traffic
ahead, but wanders. On the drawn road the oncoming cars were cut by the window's lower edge, since cars stand below the
vanishing point, so the window sits 9 pixels lower. It takes 0.17 ms a frame, after the last tile has left.

## The floor

A tile that would leave the frame under its floor is encoded sharper, or as a key frame. A picture is tried as a key frame
beforehand only if the model expects under eight floors. Three was not enough: colour bars were a fifth of what it expected.

| the smallest sharpest key frame, at 720p | kB |
| --- | --- |
| the floor at 25% | 4.2 |
| colour bars | 2.7 |
| an unlit country road at night, four times dimmer and heavily compressed | 16 |
| that road as it was recorded | 41 |
| a tunnel | 75 |

The encoder kept a floor of 50% in every frame of those clips, and missed one of 75% in 3 frames of 150. But 50% bought
under 0.1 points of missed frames under `sim`, and would withhold darker scenes, so it stays at 25%.

## Stock players

A player needs one bitstream, and the receiver encodes one. Stitching the tiles is not possible in VP8: prediction and the
loop filter treat a picture's edge differently from its inside, so the pixels would drift. Encoding took 6 to 9 ms on one
thread and 3.7 to 5.5 on four, which gives back most of what the tiles gain. We found nothing cheaper. libvpx's threads are
dropped for a minute when a frame stalls. On the overloaded machine that always happened, and a player's picture was then 4 to 5 ms
older than with 0.2.0, whereas a raw output's was 4 ms younger.
