# A sender of 0.4.0 came back from a break to a place that had been given away

**Since replaced.** Cars of 0.4.0 are now [refused](../old-cars.md), and this allowance is gone.

**Found by** a model that read the fix of [J54](J54-killed-senders-place.md), which had caused it. We then reproduced it on real cars.

**How it showed.** A sender of 0.4.0 held the one place, and was paused for 0.88 s. A waiting car began after 0.75 s, the old one went on, and the channel was overfull for 29 s.
Nobody starved.

**Cause.** New cars free a place after 600 ms, and old ones take theirs back for 1 s.

**Fix.** An offer has a new flag, which 0.4.0 ignores, to say that its car keeps to the 600 ms. A stream without it is left its place for 1 s. The waiting car now stays waiting.

**Cost.** The place of a killed sender of 0.4.0 is free after 1.13 s, where a new one's is after 0.72 s. Cars of 0.4.0 took 4.1 s.

**What lost,** on paper. Waiting 1 s for every stream would bring J54 back. The notice of a stream's end cannot serve as the sign, since a paused process sends none.

**Test.** `Sharing.AStreamOfAnEarlierReleaseIsLeftItsPlaceForAsLongAsItWouldTakeItBack` failed before.
