# One bad link kept the others' pictures reduced past the limits

**Found by** a model that tested from outside, as port-1 and port-10. Our fix of [wheel-2](wheel-2-bad-link-shut-out.md) had caused them. The encoder that
cannot shrink was its lead.

**How it showed.** One of two viewers lost 30% of its packets. Behind `examples/h264_sender` the other had reduced pictures for 69 of 70 s, and behind the built-in
encoder, at 960 by 540 and 1.5 Mbps, for 18 to 22 s of a minute.

**Cause.** The ration counted the frames that were asked for, and not those that came out. A program's own encoder is advised the band for 2 s after each reduced
frame, so that its label does not flicker, and the built-in one waited for 30 frames or more before it took a finer grade. One frame in 37 was granted beyond the
ration, so the first never returned to the whole picture. An encoder that cannot shrink never reduces a picture, so its key frames were not rationed at any size.

**Fix.** `SofteningRation` also charges every reduced frame that follows a grant, and grants only what leaves room for the hold that the source declares. Lone
frames beyond the ration are spaced by what the last one cost. The built-in encoder is told to return to the whole picture as soon as that fits. A key frame of over twice the usual
size, from an encoder that cannot shrink, counts as harm like a reduced one. The hold is now 2 s at any frame rate, and not 60 frames.

In the tester's scripts the good viewer now has 4.8 s at a stretch and 12.7 s of a minute behind the example, and 2.4 s and 13.4 s behind the built-in encoder.

**What lost.** Dropping the hold after a lone frame would flash the label in the pixels once a second. Charging every reduced frame would shut the bad viewer out whenever
the picture is reduced for a reason of its own, such as a shared channel. So a run is charged for at most a second beyond the hold, and only if a grant began it.

**Cost.** Behind a program's own narrowing encoder, a receiver that is alone in a burst gets small frames for 2.8 s at a stretch, and under 5 s of a minute. Beyond that it gets one every 14
to 23 s. What is left of wheel-2 stays, for the reason given there, and now also covers an encoder that cannot shrink and has large key frames.

**What is not covered.** A key frame that was free, because the last ones were whole, may come out reduced during a hold. It then adds up to 2 s to that stretch.

**Test.** `References.TheLimitsHoldForASourceThatHoldsItsReducedPictureForTwoSeconds`, `...ThatTakesSomeFramesToRecover`, `References.TheWholePictureIsAskedFor...`,
`References.ASourceThatCannotShrinkIsNotMadeToGiveOnlyLargeKeyFrames` and `TileEncoder.TheWholePictureReturnsAtOnceIfThatIsWanted`.
