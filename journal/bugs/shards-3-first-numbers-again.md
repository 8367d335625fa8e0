# New relays with the first numbers began an empty ledger

**Found by** a model that tested from outside. It is shards-3.

**How it showed.** A fleet moved back to the numbers 0 to 2 on new machines. They were ready with nothing in them, and a bill of 0 bytes exited 0.

**Cause.** Their city file gave the ledger's own fingerprint. They took a retired relay's word that all sites had been met, though the same hello named later epochs.

**Fix.** No home catches up in an epoch of whose end any relay has told. A relay takes that word, and so passes it on, only once it has the teller's epochs.

**Test.** `OldEpochs.NewRelaysWithTheFirstNumbersBeginNothing`.

**Cost.** If the only relay that named a later epoch dies before it has told of it, the shard waits for that relay, or for `--accept-loss`.
