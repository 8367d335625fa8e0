# The channel's queue is a sum of claims and one patience

**Decision.** `Queue` remembers nothing. From the claims that a car has heard, each at its whole size, it says whether there is cause to begin or to yield, and for how long that cause must have lasted.
`Place` measures that with one timer. Viewers repeat the claim of an overdue sender.

**Status.** It stands. It restates [the fair queue](fair-queue.md).

**Problem.** `Place` counted others in its own places, and a large claim as one until it was overdue. So streams took back the places that they had yielded to it (spoke-2). Nobody yielded to a sender that
could not be heard (meter-5). Each earlier mend had brought a timer, until there were 11 instants of state and 20 spans.

## What changed

- **Loads, not places.** A claim is due once streams that have had their tenure can make room for it. That one test decides both that they yield, and that nobody overtakes it.
- **One timer.** The times for which room had lasted, elders had failed to yield, a newcomer had been cautious and a warning had lacked a reason are one, since a stream has only one next step.
- **Hesitation.** A stream with room stays idle for up to 600 ms before it says that it waits. That replaces the reckoning of when a place had been vacated.
- **Repeated claims.** [The first attempt](bugs/lane-2-passed-on-offers-reach-too-far.md) passed the offer on as it was, and cut off a lone stream two hops away. A repeated offer now has a kind of its own, which 0.5.0 ignores, and a board of its own.
  Only a stream that it names yields. Names are six bits, so one stranger in nine is named by chance, and the claim must also fail to fit where that stream stands.

There are now 7 instants and 10 spans. All the earlier tests of `Place` pass as they were.

## What the search then found

| seed | cause | mend |
| --- | --- | --- |
| 660002575 | an overdue stream left during a blackout, and its last claim held an empty channel for 4 s | a silent claim that has room holds nobody back |
| 882000156 | two streams in turn took the one place for 1 s each, while bursts hid their viewers | an unused place lapses after 600 ms, like any other |

Cars that had started together also ended their listening together, and two took the last place. Each now listens for up to 200 ms more, by its stream's name.

**Cost.** These are the frames missed in 130 s, nearly all while waiting, on two seeds. We did not trace the loss on the road.

| | before | after |
| --- | --- | --- |
| 24 convoys 100 m apart | 35.2%, 35.5% | 35.5%, 37.0% |
| 12 on a road with two places | 65.1%, 67.4% | 64.6%, 67.8% |
| 12 at a crossing | 44.6%, 44.4% | 44.5%, 44.5% |
| 10 there with short sessions | 13.4%, 15.1% | 13.4%, 15.3% |

**Wrong guess.** We gave yielding the same patience as beginning, and made it grow with the load ahead. A stream that yielded for elders that did not hear the waiter then went too soon. It is half as long again, and grows with their number.

**What is left.** The others cannot hear the weak stream's video either, so the one that yielded may begin again beside it. Streams of 0.5.0 yield to no repeated claim.
