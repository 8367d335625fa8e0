# A probe that was answered twice made a relay send late repairs

**Found by** a model, with `sidelink sim scenarios/real-street.toml --seed 503 --adaptive on --direct-resend on`.

**How it showed.** A relay sent three repairs 2 ms after their deadline.

**Cause.** A sender tightens its bound on a relay's clock by one answer: the relay says when that arrived, and the receiver says when it came down. The receiver names it only by its probe's number.
A spike held up the answer to probe 106. The sender answered 107, was brought 106 again, and timed that answer, since it remembered only the last number. The first copy's arrival was then paired with the
second's time at the relay, and moved the bound on by 18 ms. The resend had nothing to do with it.

Reading found two more of the kind. A second answer can overtake the timed one. And the relay's reply was matched by when its message was sent, which two messages can share.

**Fix.** Only the sole answer to a probe is timed, and its reply is matched by the message's counter.

**What lost.** Giving up the timing whenever two messages left at one instant left a sender with a slow downlink without a bound, and 36 frames were missed.

**Test.** `Recovery.NoGrantRunsAheadOfTheRelaysClockWhileTheSendersLegJitters` failed before, with the bound up to 660 ms ahead.

**A real run** on seed 90417 once broke a promise, and its benchmark deleted the records. That seed holds in `sim`, before and after this fix. This bug could have caused it, but nothing shows that it did.
Benchmarks now keep the records of a run that fails.
