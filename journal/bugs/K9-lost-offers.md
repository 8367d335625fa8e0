# Lost offers delayed a join

**Since replaced** by [a later design](../joining-step-by-step.md), which ends it.

**Found by** a model, with the fault search, as class G of [the search of 0.4.0](../search-0.4.0.md), and seed 61010443.

**How it showed.** In seed 61033202 a viewer restarted, four offers in a row were lost, and it joined after 2.4 s. In seed 61010443 a stream on a road took over 1 s to start.

**Cause.** We traced both with the scenarios that release 0.4.0 draws for them.

- The restarted viewer still held one of the stream's three seats. Among other streams, one that is full offered every 500 ms, even while it missed a receiver.
- The stream on the road waited for a place that was free. That is [J44](J44-full-for-a-moment.md), and the scenario passes since its fix.

**Fix.** A stream that misses a receiver offers every 230 ms, as one with a free seat does. Four lost offers now cost under 1.5 s.

Seed 17 of `SharedChannel.StreamsThatKeepBeginningHoldNoOtherUp` then failed. A stream held back for 600 ms, by when its viewer repeated its join only every 200 ms, and two
tries came to nothing. A viewer now hurries again once the stream has its place.

**Cost.** Two more offers a second while a receiver is not heard, and a few more joins at a stream's start.

**What is left.** A viewer needs the sender's signed offer to join, and has no message with which to ask for one. So enough lost offers still delay it.
No rule removes that, since the offer holds the key to which a join is sealed. A message that asks for an offer would bring the cost of each loss from 230 ms down to about a frame. It would be new on the wire,
anyone could send it, and a viewer whose sender is out of range would send it without end, so we did not build it.

**A later attempt** offered more often while a seat is free or a receiver is missed. These figures are from one run of 48 streams, six to a channel, with viewers that join at random.

| gap between offers | first frame, 99th percentile | frames missed | airtime besides video, as a share of it |
| --- | --- | --- | --- |
| 230 ms, as it is | 1,003 ms | 4.9% | 2.7% |
| 125 ms | 348 ms | 4.9% | 3.2% |
| every picture | 450 ms | 5.0% | 7.0% |

Either would make the expected failure pass, since that loses six offers. But it only shortens what each loss costs, a fade of the same length hides more offers, and every stream with a free seat
would pay for it all the time. We did not keep it. The gap of 125 ms is the one to try on real radios.

**Test.** `CrowdedRadio.AViewerThatRestartsIsOfferedAFullStreamAsOftenAsAnyOther` took 2.5 s before. `SharedChannel.StreamsThatEndUnheardHoldNoOtherUp` is the road. The rest is
`KnownBugOfOffers.AViewerThatHearsEveryFrameJoinsWithinASecondThoughOffersAreLost`.
