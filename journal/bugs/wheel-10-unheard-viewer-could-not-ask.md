# On a thin stream, a viewer that its sender could not hear never asked

**Found by** a model that tested from outside, as wheel-10.

**How it showed.** At 1 Mbps with three viewers, none of its 75 losses was repaired, and both ends said `working`.

**Cause.** A request over cellular must leave the credit for a search, and such a stream lent no more than that.

**Fix.** A viewer that hears its sender and is not heard may hold 900 bytes more, out of what repairs could take. The tester's viewer has 48 of 75 rescued.

**What lost, and wrong guesses.** Letting it spend the credit for its search would have drained the stream's upkeep, which renews that without limit.

**Cost.** Those bytes buy no repairs while they are held.

**Test.** `Recovery.AThinStreamLendsAReceiverThatItCannotHearEnoughToAsk`.
