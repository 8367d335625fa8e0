# A needless rejoin spoiled a good clock bound

**Found by** a model, with the fault search, in seed 61000304.

**How it showed.** A viewer woke from a pause of 4.5 s, and withheld a frame that was whole after 12.6 ms. That breaks `direct_video_interrupted`.

**Cause.** It heard an offer before any notice, took its own silence for the sender's, and joined again. That join took 46 ms on the shared channel, and both ends replaced their bound with it.

**Fix.** A viewer whose last notice is under 6 s old first gives its feedback 250 ms to be answered. After that long its place may be gone, so it joins at once. In the small scenario, the
paused viewer withheld frames in 10 of 40 seeds before, and in none of 100 now.

**Option that lost,** on paper. Both ends could keep the older bound while it is tighter. But a new join is also how a wrong bound is thrown away.

**What is left** has another cause, and needs no pause. After eight feedbacks that are slow by the same amount, a sender gives its bound up, because a 0.3.0 peer's clock may have been slewed.
Keeping it could show stale frames. With half of all datagrams held up by 25 ms, that happens in 4 of 100 seeds. After a silence of over 6 s a slow join can also still cost a frame.

**Cost.** A viewer that its sender has really forgotten joins up to 250 ms later.

**Test.** `RadioRange.AReceiverThatHearsAnOfferFirstAfterAShortSilenceDoesNotJoinAgain`. `KnownBug.ARunOfEquallySlowFeedbacksSpoilsAGoodClockBound` and `KnownBugOfRange.ASlowJoinAfterALongSilenceSpoilsAGoodClockBound` are expected to fail.
