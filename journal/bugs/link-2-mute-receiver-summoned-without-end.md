# A receiver that its sender could not hear was summoned without end

**Found by** a model that tested from outside, in the fixes of this release. It is link-2.

**How it showed.** At 0.55 Mbps the other receivers had no rescue for 10 s, and the mute one was dropped as out of range.

**Cause.** Each summons drew a try, and each answer put off the probe that would have ended the summons. In 0.4.0 the receiver soon ran out of credit, but the
fix of [J37](J37-blind-receiver-without-credit.md) kept lending it more.

**Fix.** The answer to a blind receiver's try asks for its next probe at once, and no summons goes before that is due.

**Cost.** One more round, about 0.3 kB, after each such try.

**Test.** `Recovery.AReceiverThatItsSenderCannotHearIsNotSummonedWithoutEnd`.
