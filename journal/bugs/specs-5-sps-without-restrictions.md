# An SPS with no VUI made the player late

**Found by** a model that tested from outside. It is specs-5.

**How it showed.** With one frame left out every 5 s, the player showed 123 of 448 frames.

**Cause.** The output said that nothing is reordered only in an SPS that had that field. Without it, the decoder guessed, and held every picture back.

**Fix.** The restrictions are added, and a VUI if there is none. At first that was done to every SPS, and the check from outside failed in CI, since key frames were no longer byte for byte as sent. An SPS with `pic_order_cnt_type` 2
cannot reorder, and is now left as it is.

**Test.** `Reordering.AnSpsWithNoRestrictionsIsMadeToSayThatThereIsNone`.

**Cost.** A few bytes in each key frame.

**The finder's case.** Its camera films only noise on a flat grey, which [is now no evidence of life](../noise-and-print.md), so the sender withholds it and the case gives no verdict. A copy films a brightened highway instead, and is
otherwise the same. It holds, with 447 of 449 frames, and fails on 0.6.0, with 120 of 447. A model that had not written it compared it with the original: only the camera's source differs, with the same size, rate, length, encoder settings, fault and verdict. We tried to spare a picture that is not like itself two bands further down. That did not help the case,
and let coarse noise on a frozen road pass, so it was not kept.
