# Behind a token bucket, late repairs were bought for ever

**Found by** a model that tested from outside. It is alder-3, which the fix for heron-4 caused.

**How it showed.** A viewer's downlink let one packet pass at once, and spaced the next. Repairs of several packets were bought for 32 of 34 frames, and rescued none. 0.6.0 buys 10.

**Cause.** A lone padded sounding could overrule the spacing that the receiver had measured, and nothing ended that bound.

**Fix.** The bound ends once enough packets were sent for the receiver to measure again. If its figure is then still higher, soundings no longer overrule it until it has measured a narrow spacing. The first version never trusted them again, and a model that tested from outside found that every later recovery then took 4 s (cobalt-3).

**Test.** `Resuming.LateRepairsAreNotBoughtForEverBehindATokenBucket`, which bought 40 of 40 without the fix. The finder's script now buys 10 of 34. `JourneyHistoryTest.SoundingsThatMisledCountAgainOnceANarrowSpacingIsMeasured` is for cobalt-3, whose script holds too.
