# A receiver's search for a lost sender stayed unbilled

**Found by** a model that tested from outside (road-8).

**How it showed.** After a sender was switched off, its receivers' bills were 24% short until their next stream.

**Cause.** A relay cannot count a try without a seat, and the search spent the credit that the last report needed.

**Fix.** Once under a third of the credit is left, or it is about to lapse, two tries at a relay with a seat carry the report. In the last 1.2 s of
the lease no try goes elsewhere. The case is now exact.

**What lost, and wrong guesses.** Keeping a fund for the last report would not do, because the credit has lapsed by the time that the receiver gives
up.

**Cost.** Two reports, out of a search's credit.

**Test.** `Billing.AReceiverReportsItsSearchForASenderThatWasSwitchedOff`, which was 2,129 bytes of 2,983 without the fix.
