# Each step of a join is repeated by itself

**Decision.** A viewer that hears video and lacks its offer hails the stream. It repeats its join quickly for as long as it hears that video, up to 4 s. A sender repeats a welcome until feedback proves it.

**Status.** It stands. It replaces the choice [not to ask for offers](bugs/K9-lost-offers.md).

**Problem.** Late joins were the fault search's commonest failure: six of the twelve seeds that broke promise 5. In each, a viewer asked to watch during a burst that took 70 to 95% of datagrams.
The known issue blamed lost offers. But five of the six had an offer within a second, and then needed seconds more.

**Cause.** Only a join that arrived drew a welcome, so both had to pass together. At a loss of 80% that is 1 try in 25, and among other streams there were five tries a second. A viewer also
threw its keys away each second, and with them the chance of a late welcome. Steps that are repeated apart need three passes in all, which is about 15 tries.

**Result.** All six seeds pass. We did not measure the parts apart, except that only the hail mends the test that loses six offers.

**The earlier objections.** Anyone can send a hail, but a flood draws only what one does: an offer with each picture, or three on a channel with no other stream. A viewer whose sender is out of range hears no video, and so sends none.
One that is never answered hails once a second after 4 s.

**What lost,** on paper. A join could answer an old offer, but a viewer that has just started has none. Putting the sender's credential in the video would cost every frame 140 bytes.

**Cost.** A recorded join whose original was never heard now draws copies of its one welcome for 2 s. Cars of 0.5.0 count a hail as malformed, and otherwise ignore it.

**What is left.** No join passes a radio that passes almost nothing. The search [names those cases](../docs/development/scenarios.md#the-fault-search) from the schedule of losses, and still counts them as failures.
It takes the chance that an ideal join would fail, and not a fixed loss, because a tenth of a second of good radio is enough wherever it falls.
