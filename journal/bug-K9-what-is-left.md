# A swamped road shows nothing

**Found by** a model, with the fault search, as class H of [the search of 0.4.0](search-0.4.0.md).

**How it showed, and why.**

- In seed 61029262, seven streams of 4 Mbps that cannot shrink stand 469 m apart, and 99.7% of frames are missed. One viewer has no frame for over 10 s, which breaks `stream_did_not_start`. The small
  scenario has no fault, and shows it in 5 of 20 seeds.
  The road is not the cause. A key frame takes 27 ms of air, and neighbours that began together make theirs together, so both end at the deadline and neither can be repaired. Two such
  streams side by side miss 98% of frames, and 58% if they begin at random, where a lone one misses 25%. The clause breaks when a key frame is whole with 0.3 ms to spare, which is J49.
- Seeds 61010443 and 61033202 have [a file of their own](bug-K9-lost-offers.md), and so has [seed 61005536](bug-K9-late-frame-held-the-decoder.md).

**Fix.** None. We let a chain's key frame wait for a clear turn even if that made it late. The pair then missed 86%, and the road 90% in place of 92%, but more seeds broke a promise, so it
was taken out. Only the camera can move or shrink its key frames.

**Test.** `KnownBug.AViewerGetsNoFirstFrameOnARoadThatFixedStreamsSwamp` is expected to fail. So is `KnownBugOfKeyFrames.TwoStreamsThatMakeThemTogetherShowMostFrames`.
