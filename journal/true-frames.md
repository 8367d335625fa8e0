# Generated frames that tell the truth, and fresh references

## The problem

Six streams on one clean channel missed 1.2% with generated frames, and 18% with a real town. A generated frame was always as small as it was asked to be.
A real one is made larger when it cannot be true, and needs more the older its reference is.

**The real figure was worse still.** The lab made no record of a picture that the encoder skipped, so it was neither due nor missed, and had no PSNR. With those counted,
0.7.0 misses 42% of the town and 82% of the forest. It skipped down to a third of the pictures, though the design allows half.

## What true frames take

`bench/true_sizes CLIP --bytes 300 --frames 110` gives the mean bytes by the age of the reference. The brackets have 0.7.0's encoder, asked for 2,200 bytes over 220 frames.
The horizon is not given, as in the lab. The seven clips that are held back were not used.

| clip | 1 picture | 2 | 3 | 6 | key frame |
| --- | --- | --- | --- | --- | --- |
| dusk highway | 534 (1,980) | 748 | 879 (2,032) | 1,068 | 1,752 (3,791) |
| drizzle | 734 (1,959) | 934 | 1,057 (2,096) | 1,278 | 1,799 (3,881) |
| freeway | 901 (2,187) | 1,155 | 1,349 (2,685) | 1,543 | 1,932 (3,744) |
| **night town, the median** | 1,081 (2,120) | 1,534 | 1,838 (3,301) | 2,292 | 3,256 (6,554) |
| suburb | 1,593 (2,914) | 2,060 | 2,422 (4,492) | 2,930 | 3,885 (7,925) |
| town | 1,833 (4,218) | 2,511 | 3,042 (6,230) | 4,276 | 9,851 (16,044) |
| forest | 3,300 (7,977) | 4,446 | 5,148 (14,824) | 6,166 | 8,322 (15,586) |

One power of the age fits the four harder clips: 0.38 for the old encoder, and 0.44 for the new. So a generated frame takes at least `detail x 1,100 x age^0.44` bytes, up to a key frame's, and
`detail` wanders by up to 40% over a second but never under the median's. That makes the model a little pessimistic, and it has no sudden cuts. The town's key frames are larger than it says.

The model was checked with the old product and the old encoder's fit, on `six-towns` (three seeds for generated frames, one for clips):

| scene | missed, generated | real | missed of those sent, generated | real |
| --- | --- | --- | --- | --- |
| median | 1.2% | | 1.2% | 1.8% |
| town (`detail` 2 then) | 40.7% | 42.0% | 14.3% | 18.0% |
| forest (4.5 then) | 85.9% | 81.6% | 58.2% | 48.1% |

## The second fit

The table above was made before the codec's last changes. With the same command, the night town now takes 877, 1,342, 1,653 and 2,220 bytes at ages 1, 2, 3 and 6, and 3,582 as a key frame.
These are the seven clips over 220 frames:

| clip | 1 picture | 2 | 3 | 6 | key frame |
| --- | --- | --- | --- | --- | --- |
| dusk highway | 397 | 592 | 713 | 902 | 1,717 |
| drizzle | 559 | 784 | 909 | 1,124 | 1,973 |
| freeway | 584 | 808 | 956 | 1,169 | 1,757 |
| **night town, the median** | 807 | 1,228 | 1,499 | 1,931 | 3,235 |
| suburb | 1,301 | 1,856 | 2,177 | 2,806 | 4,185 |
| town | 1,623 | 2,214 | 2,692 | 3,738 | 8,180 |
| forest | 2,938 | 4,084 | 4,761 | 5,768 | 7,850 |

No power of the age fits that. The fit is now 880 bytes and 520 more for each doubling of the age, up to 3,600. (The trials in [complaints](complaints.md) had `900 x age^0.58`.) It follows the dearer 110 frames, and is at or above both samples at every age. It matters more than its 18% suggest,
because a median frame with a fresh reference now fits one packet. A standing camera takes about half, which the generator does not know, so its jams are harder than real ones.

## Acknowledgements

Among other streams, receivers acknowledged every third or sixth frame. They then acknowledged about 15 a second, which is every frame of a halved stream. To pay for that, only the routine feedback
every 225 ms carries reports of other streams. With the old encoder's sizes in `jam`, every frame in place of every second changed missed frames from 73.5 to 72.4%, and cost beacons half a point. [Complaints](complaints.md) have since replaced most of them.
