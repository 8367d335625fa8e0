# A day that was closed short after a rollback became sure after a second loss

**Found by** a model that tested from outside. They are otter-1 to 3. None is in 0.6.0.

**How it showed.** The office saw a rollback, the timer closed a day short, and then every disk was lost. The office's bill of that day was then sure, with about half of a car's bytes.

**Cause.** In a shard whose stamps had outlived the rollback, we believed a closer that had found none of the starts which the office knew to be suspect. A lone relay writes no starts (otter-1),
and a second rollback erases them (otter-3). A shard that was down during the bill was marked as if its stamps had gone (otter-2).

**Fix.** No closer is believed where stamps outlived a loss, and a shard that could not be looked at counts as such. That undoes the fix of [ferret-5](ferret-5-stamps-that-stayed.md), whose false doubt is the lesser bug.

**Test.** `Stamps.ADayThatIsClosedAfterARollbackThatOurStampsOutlivedStaysInDoubt` for otter-2 and 3, and the finder's scripts.

**Cost.** ferret-5 is open again, and also strikes shards that were out of reach when a loss was first seen.

This fix has had no further tester.
