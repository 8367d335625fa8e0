# A late frame holds up the decoder, and a swamped road shows nothing

**Found by** a model, with the fault search, as classes F, G and H of [the search of 0.4.0](search-0.4.0.md).

**How it showed, and why.**

- In seed 61005536 a sender stalls, and then sends two frames together. The first is late, but is whole 0.3 ms sooner, so it is decoded in case others refer to it. The second then misses
  its deadline, which breaks `direct_video_interrupted`. The small scenario shows it in 8 of 20 seeds, and in none without the stall.
- In seed 61029262, seven streams of 4 Mbps that cannot shrink stand 469 m apart, and 99.7% of frames are missed. One viewer has no frame for over 10 s, which breaks `stream_did_not_start`. The small
  scenario has no fault, and shows it in 5 of 20 seeds. We suppose that the senders collide without decoding each other's offers, but did not trace it.
- Seed 61010443 breaks the same clause even with its faults taken out. A small copy did not in 20 seeds. In six of those a car called the channel full when it was not, as in J44.
- Seed 61033202, whose offers were lost in a row, now passes. We do not know why.

**Fix.** None was tried.

**Test.** `KnownBug.ALateFrameHoldsUpTheDecoderForATimelyOne` and `KnownBug.AViewerGetsNoFirstFrameOnARoadThatFixedStreamsSwamp` are expected to fail. The last two seeds have no test.
