# An empty channel was called full for a stream that had gone

**Since replaced** by [a later design](../queue-of-claims.md), which ends it.

**Found by** `SharedChannel.StreamsThatEndUnheardHoldNoOtherUp`, when other changes moved its timing. Release 0.5.0 breaks the same clause in 2 of that scenario's first 900 seeds.

**Cause.** A waiting stream whose offers have stopped has first refusal of a place for 500 ms. A newcomer counted that from its own arrival, although the place had been free for seconds.

**Fix.** A newcomer leaves a place to such a stream only until 200 ms after the last holder must have lost it, which is twice what a waiting stream needs to begin. Our first mend looked only once,
on arrival, and allowed the whole 500 ms. That left 1 of the 900 seeds.
