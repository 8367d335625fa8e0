# A needless rejoin spoiled a good clock bound

**Since replaced.** A bound is [no longer given up](../old-cars.md) for slow feedback.

**Found by** a model, with the fault search, in seed 61000304.

**How it showed.** A viewer woke from a pause of 4.5 s, and withheld a frame that was whole after 12.6 ms. That breaks `direct_video_interrupted`.

**Cause.** It heard an offer before any notice, took its own silence for the sender's, and joined again. That join took 46 ms on the shared channel, and both ends replaced their bound with it.

**Fix.** A viewer whose last notice is under 6 s old first gives its feedback 250 ms to be answered. After that long its place may be gone, so it joins at once. In the small scenario, the
paused viewer withheld frames in 10 of 40 seeds before, and in none of 100 now.

**After a longer silence** the join is needed, and could be as slow. The viewer now keeps its earlier bound for 0.8 s while that is the tighter, unless it joined because it doubted that bound.
Its sender would have kept the bound for as long, so nothing is shown that would not have been without the join. On real cars, after 7 s without radio and with a join that took 46 ms,
16 or 17 frames were withheld in each of three trials before, and none now. A viewer that has left, after 12 s, begins anew like any other.

**What is left, and why it must be.** After eight feedbacks that are slow by the same amount, for 0.8 s, a sender gives its bound up. Take two runs. In one, the feedbacks are held up
by 25 ms. In the other, the viewer's clock has lost 25 ms, as a paused virtual machine's or a slewed one of 0.3.0 does, and the video is held up by 25 ms. Every stamp and every arrival
reads the same on both cars in both runs. A frame that seems 30 ms old is timely in the first and late in the second, so promise 5 demands it and promise 1 forbids it. We keep promise 1.

That is dear. A tester held a viewer's feedback up by 45 ms, and 401 of 510 frames were withheld. The viewer could keep its bound for as long as video seems no quicker than before, which a clock
that had lost time would make it seem. That would end the withholding until drift had worn the bound out, after about a minute. But it would show stale frames in the second run above for as
long, where they now stop after 1.6 s, so we did not build it.

**Cost.** A viewer that its sender has really forgotten joins up to 250 ms later.

**Test.** `RadioRange.AReceiverThatHearsAnOfferFirstAfterAShortSilenceDoesNotJoinAgain`, `RadioRange.ASlowJoinAfterALongSilenceKeepsAGoodClockBound`, which was an expected failure, and
`SenderClock.KeepsATighterBoundThroughAJoinForAMomentUnlessItWasRefuted`. `KnownBugOfRange.ARunOfEquallySlowFeedbacksSpoilsAGoodClockBound` is expected to fail. It holds the feedbacks up
itself, where it used to search seeds.
