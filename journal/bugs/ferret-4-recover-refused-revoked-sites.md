# `recover` refused a retired site that had been revoked

**Found by** a model that tested from outside. It is ferret-4.

**How it showed.** After the loss of every disk, `recover --without 3,4 --accept-loss` said that the city file had no site 3, though it listed that site as retired.

**Cause.** Relays wait for only one revoked site, and took the others for unknown.

**Fix.** Any site of the city file may be named.

**Test.** `OldEpochs.EverySiteThatWasRetiredCanBeWrittenOffThoughItIsRevoked` failed before.

**Cost.** None.
