# An altered or recorded join was acted on

**Found by** a model that reviewed [the tests that had changed](../review-of-replaced-tests.md), as replaced-1. The rig's senders had been told not to listen
before they send, because three `Outsider` tests failed when they did.

**How it showed.** While a receiver repeated its join, a padded or altered copy drew the welcome again. One forged join drew a whole frame of 25 kB.

**Cause.** A repeat was known only by the first eight bytes of its handshake. And `Sender::on_join` went on to claim the channel and send a frame that it held,
whatever had become of the join.

**Fix.** A copy counts only if its handshake is the same, its own stamp has a true tag, and that stamp is newer than any before. The sender does nothing
at all for any other join. So a recorded copy draws nothing either.

**Cost.** One tag is checked for each repeat. A copy that the radio duplicates or overtakes is not answered, since the newer one was.

**Test.** `Outsider.OnlyAJoinsOwnCarCanRepeatIt`, `.ForgeriesDoNothingAndGetNoAnswer` and `.DatagramsCutShortOrPaddedDoNothingAndGetNoAnswer`.
