# Step 4 with a reader's key dropped a machine's doubt

**Found by** a model that tested from outside. It is gannet-6. It was never released.

**How it showed.** A machine rightly doubted a day that the timer had closed short. After `doubt` with a reader's key, its bill was sure, with 23,415 of 45,294 bytes.

**Cause.** The machine gave up its stamps once any loss reached the day that was named, whether or not that loss touched the days that it doubted.

**Fix.** It keeps them unless the ledger doubts each of those days, and asks for an operator's key.

**Test.** `StampsAfterAShortClose.AReaderGivesUpNoDoubtThatTheLedgerLacks`. The finder's script holds.
