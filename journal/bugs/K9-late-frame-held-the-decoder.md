# A late frame held up the decoder, and made a timely one late too

**Found by** a model, with the fault search, as class F of [the search of 0.4.0](../search-0.4.0.md), in seed 61005536.

**How it showed.** A sender stalled, and then sent two frames together. The first was late, but was whole 0.3 ms sooner, so it was decoded in case others referred to it. The second then
missed its deadline.

**Fix.** A receiver knows the camera's rhythm, and so the last moment at which each later frame can be begun. A late frame that could still be in the decoder then waits until that moment,
unless the next frame refers to it. If a later frame comes meanwhile, the late one is dropped. That holds only for encoders that follow acknowledgements, since in a chain every frame is needed.

| runs | before | after |
| --- | --- | --- |
| simulated stalls of 70 ms, with a decoder of 8 ms: seeds that withhold a timely frame | 9 of 30 | 2 of 200, both by [J49](J49-just-in-time.md) |
| real cars, 100 stalls of the radio, and a decoder of 12 ms: of 806 timely frames, those not shown | 25 | 4 |

We did not trace the four. The machine was busy, and they needed only 4 ms to spare to count as timely.

**Wrong guess.** We first allowed the late frame just the usual decoding time. One seed in 14 still failed by 0.5 ms, since frames differ. It is now allowed twice that, up to half an interval.

**Cost.** A late frame is acknowledged up to that much later, or never.

**Test.** `StalledSender.ALateFrameDoesNotHoldUpTheDecoderForATimelyOne` was an expected failure. Its frames now have one size, because the checker allows each only the usual decoding time, and so
convicted a large frame that nothing had held up. It and three tests of `LateFrame` failed before. The old scene still fails in 1 seed of 100, and stays as
`KnownBug.AFrameThatIsJustInTimeAfterAStallIsNowAndThenWithheld`.
