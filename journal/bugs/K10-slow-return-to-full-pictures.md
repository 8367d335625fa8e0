# A computer that was quick again kept reduced pictures for too long

**Found by** a model that reviewed 0.4.0 ([review-0.4.0.md](../review-0.4.0.md)). It is part of K10, the three tests that were looser than in 0.3.0.

**How it showed.** After a slow spell, full pictures came back in 47 frames. The test of 0.3.0 allowed 35, and had been loosened to 50.

**Cause.** A finer grade had to fit for 45 frames before it was used. That wait keeps a picture at the edge of what fits from flickering, but it is the doubling
of the wait that bounds the flicker, and no journal entry gives a reason for 45.

**Fix.** The first wait is 30 frames. `APictureAtTheEdgeOfWhatFitsDoesNotFlicker` still sees one change in 600 frames.

**Cost.** A scene that fits for between 30 and 45 frames at a time can now change its grade there and back, until the wait has doubled.

**Test.** `TileEncoder.ASlowComputerReducesThePictureUntilItIsQuickAgain` allows 35 frames again, and fails with a wait of 45.
`TileEncoder.KeepsItsRateWhateverTheCameraRateAndAcknowledgements` measures from frame 40 again. It passed without any change, presumably because of
[pictures-3](pictures-3-rate-overshoot.md)'s fix.

**What lost.** The slow computer of 0.3.0's test took 70 ms for a whole picture, and this one takes 45. At 70 ms the band that promise 1 demands takes 21 ms by itself,
where the test allows 20, so that figure cannot come back.
