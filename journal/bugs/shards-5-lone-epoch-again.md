# A fleet that had shrunk and grown served its lone epoch again

**Found by** a model that tested from outside. It is shards-5.

**How it showed.** One `data` folder went back to between the two changes. Sure bills had 13,686 of 61,695 bytes, and stayed low for 10 s or more after the next `apply`.

**Cause.** That of shards-1. The refusal of a growth by delivery also looked only at the relay's own file, and a relay that stayed a home handed nothing in.

**Fix.** That of shards-1, and the refusal goes by the city in use too. A relay that may have served an ended epoch hands it in at once, and the homes answer no query until they have it. See [ended epochs](../ledger-ended-epochs.md).

**Test.** `ThreeThatForgot.HandInWhatTheyAcknowledgedBeforeTheNewHomesAnswerAgain`.

**Cost.** Bills can wait for about a second when a relay returns that had started without a majority's word and then missed a move.
