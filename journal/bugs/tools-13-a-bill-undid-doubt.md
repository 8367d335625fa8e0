# A bill that ran beside `doubt` undid it

**Found by** a model that tested from outside. It is tools-13.

**How it showed.** `doubt` said that later days were sure again, and the next bill asked for it once more.

**Cause.** The bill noted in `stamps-seen` that it had missed stamps which `doubt` had given up meanwhile.

**Fix.** The file counts how often each shard's stamps have been given up, and a doubt from before the last time is not noted. Giving them up also ends one that was
noted meanwhile. A lock for the whole command would have let one paused bill hold up all others.

**Test.** `Stamps.ABillThatOverlapsTheNamingOfTheDayDoesNotUndoIt`, in both orders.
