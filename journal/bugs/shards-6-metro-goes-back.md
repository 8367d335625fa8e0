# A metro that came back from snapshots served the first epoch

**Found by** a model that tested from outside. It is shards-6.

**How it showed.** With its backhaul still down and the current city file, it gave a sure 32,044 of 39,529 bytes.

**Cause.** Homes waited for the planned ones only if those were more. Here both were five.

**Fix.** They also wait if a metro or a domain is vital to them and not to the planned ones (`Layout::newcomers`).

**Test.** `OldEpochs.AMetroThatGoesBackWaitsForTheOthersThatItsCityFileHas`.

**Cost.** If such a metro really restarts before its shards have left, it waits for the new sites, or for `recover`.
