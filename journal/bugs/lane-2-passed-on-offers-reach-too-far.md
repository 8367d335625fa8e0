# Offers that a viewer passed on cut off a stream on an empty channel

**Found by** a model that tested from outside, as lane-2. [The mend of meter-5](meter-5-unheard-sender-starved.md) had caused it.

**How it showed.** A queue at a junction had waited for 40 s. A lone stream down the road, in range only of a viewer in that queue, yielded and waited for 17 to 25 s. Nobody gained by it.

**Cause.** A copy of an offer cannot be told from the offer, so cars two hops away took the waiting sender for a neighbour.

**Fix.** The mend is undone. This needs no fault, while meter-5 needs a radio that works only one way.

**Not tried.** A stream could yield only to an offer that names it as a neighbour. But a stream that has yet to begin is named by nobody, and 0.4.0's cars would still yield to every copy.

**Test.** It has none of its own, since the code that passed offers on is gone.
