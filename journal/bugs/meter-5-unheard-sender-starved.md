# A waiting sender that the others could not hear starved

**Since replaced** by [a later design](../queue-of-claims.md), which ends it.

**Found by** a model that tested from outside, as meter-5.

**How it showed.** An eighth sender heard the seven streams of a full channel, but only its own viewer heard it. It still waited after 100 s.

**Cause.** Streams yield only to offers that they hear, and nothing told the sender that its own went unheard.

**Tried, and undone** because of [lane-2](lane-2-passed-on-offers-reach-too-far.md). A viewer passes its sender's signed offer on, about once a second, when that stream is first in the queue and has waited for 40 s. Cars of 0.4.0 take such a copy as they
would the offer. The tester's stream now has its place after 46 s. The lab's meter takes an offer as its signer's word only.

**Cost.** About 0.04% of the air for each such viewer. The others do not hear the weak stream's video either, so the one that yielded may begin again beside it. If the viewer is not heard
either, the stream still starves, but then no car that holds a place has either of them in its range.

**What lost,** on paper. The sender could stop counting streams that fail to yield. But on a road they may rightly be leaving that to one that it does not hear, and it would then start on a
full channel. We wrongly held that a needless copy of a true offer does no such harm.

**Test.** `KnownBugOfUnheardSenders.OneHasAPlaceWithinAMinute` shows it, and `UnheardSender.OneThatIsHeardNeedsNoHelp` is its control.
