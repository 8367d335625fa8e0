# The built-in encoder kept a good viewer's pictures reduced for over 15 s a minute

**Found by** a model that tested from outside, as port-10. Our fix of [wheel-2](wheel-2-bad-link-shut-out.md) had caused it.

**How it showed.** At 960 by 540 and 1.5 Mbps, one of two viewers lost 30% of its packets. The other had reduced pictures for 18 to 22 s of a minute, and once for 5.0 s at a stretch.

**Cause.** A frame that was made for the bad viewer counted as one. If it came out reduced, the encoder kept that grade for 30 frames or more, which nothing counted.

**Fix.** The ration charges every reduced frame that follows a grant, and the encoder is told to return to the whole picture as soon as that fits. In the tester's script the good viewer now has 13.4 s of a minute,
and 2.4 s at a stretch. [port-1](port-1-ration-missed-the-aftermath.md) shares that fix, and its entry has the cost and what lost.

**Test.** `TileEncoder.TheWholePictureReturnsAtOnceIfThatIsWanted`, and the tests of `References` that port-1 names.
