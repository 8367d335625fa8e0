# A relay aborted once its working folder was gone

**Found by** a model that tested from outside, as review-6.

**How it showed.** Closes failed, and the relay ended with an uncaught exception.

**Cause.** Each new reader made its path absolute, with a call that throws.

**Fix.** The store does that once, and walks folders with calls that do not throw.

**Test.** `Damage.AStoreWithARelativePathOutlivesItsWorkingFolder`.
