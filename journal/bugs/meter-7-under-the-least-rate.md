# The built-in encoder shrank below the least rate

**Found by** a model that tested from outside, as meter-7.

**How it showed.** At 12 frames a second on a full channel, it sent 0.455 Mbps, where the least rate is 0.5.

**Cause.** The sender asked for just the least rate, and the encoder aims 3 to 10% under what it is asked for, so as not to exceed it.

**Fix.** The encoder is told the least rate, and aims 3% over it at least. The tester's case now has 0.52 Mbps.

**Cost.** At 15 frames a second or fewer, a smallest frame can be a few percent over the size that its stream claims. A program's own encoder is only asked for that size, as before.

**Test.** `TileEncoder.SmallFramesOfASlowCameraKeepTheLeastRate` failed before.
