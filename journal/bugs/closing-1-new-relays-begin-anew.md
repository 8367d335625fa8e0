# New relays began an empty ledger among themselves

**Found by** a model that tested from outside, as closing-1.

**How it showed.** A city of one grew to four at once, and the fleet's sure bill fell from 148,112 bytes to 0.

**Cause.** A shard could begin once most of the city had been reached, and the new relays were most of it.

**Fix.** A shard that no disk at hand holds begins only once every site has been reached under the same layout.

**What lost.** An old relay that refuses the file is as silent as a late one, so no share of the city is enough. Trusting a city file of version 1
fails when a pilot is cut down from the full file and later goes back to it.

**Cost.** A new city acknowledges nothing until its last relay has started, and at its first start each relay greets every other.

**Test.** `NewCity.RelaysThatOutnumberTheOldOnesBeginNothing`.
