# A swamped road shows nothing

**Found by** a model, with the fault search, as class H of [the search of 0.4.0](../search-0.4.0.md).

**How it showed, and why.**

- In seed 61029262, seven streams of 4 Mbps that cannot shrink stand 469 m apart, and 99.7% of frames are missed. One viewer has no frame for over 10 s, which breaks `stream_did_not_start`. The small
  scenario has no fault, and shows it in 5 of 20 seeds.
  The road is not the cause. A key frame takes 27 ms of air, and neighbours that began together make theirs together, so both end at the deadline and neither can be repaired. Two such
  streams side by side miss 98% of frames, and 58% if they begin at random, where a lone one misses 25%. The clause breaks when a key frame is whole with 0.3 ms to spare, which is J49.
- Seeds 61010443 and 61033202 have [a file of their own](K9-lost-offers.md), and so has [seed 61005536](K9-late-frame-held-the-decoder.md).

**Fix.** None. We let a chain's key frame wait for a clear turn even if that made it late. The pair then missed 86%, and the road 90% in place of 92%, but more seeds broke a promise, so it
was taken out.

**A second attempt** found why that gained so little. Each stream expects the others' last turns again, and after two key frames those are 27 ms long and up to 30 ms late. So the next two
frames collide, and break both chains even on a link that loses nothing. We had a chained stream of fixed size reckon the queue afresh for each frame: it waits for the turns that have begun,
and for one usual turn of each stream that was ready before it, until up to 80 ms after its capture. These are the frames missed, over 20 seeds of 10 s, with a key frame each second.

| streams | today | with the queue | with it only while all neighbours are heard well |
| --- | --- | --- | --- |
| two of 4 Mbps that begin together | 95% | 66% | 68% |
| two that begin at random | 60% | 49% | 48% |
| the same, for a stock player | 74% | 62% | 65% |
| seven of 1 Mbps | 57% | 58% | 59% |
| ten of 1.5 Mbps on a road | 60% | 83% | 60% |
| two with a camera of 12 ms, for a stock player | 96% | 91% | 91% |
| of those last 20 seeds, the ones that break `stream_did_not_start` | 3 | 10 | 13 |

On a clean link, the pair that begins together went from 97% to 21%. The last column is promising, but it was not kept, because of the last row. We did not trace those seeds. Presumably key
frames that used to collide are now whole, but too near their deadline to be shown, which that clause does not allow for. It also needs a trial beside streams that shrink, which no scenario
can put on one channel with these.

Even then only one of two such key frames can be in time, and the other cannot be repaired. Only the camera can move or shrink them.

**Test.** `KnownBug.AViewerGetsNoFirstFrameOnARoadThatFixedStreamsSwamp` is expected to fail. So is `KnownBugOfKeyFrames.TwoStreamsThatMakeThemTogetherShowMostFrames`.
