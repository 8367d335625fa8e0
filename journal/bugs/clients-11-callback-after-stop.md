# A callback followed a stop that had returned

**Found by** a model that tested from outside. It is clients-11.

**How it showed.** With two threads stopping one watch, it happened in 20 of 20 stops.

**Cause.** Only the caller that got the outlet waited for its thread.

**Fix.** Each stop leaves a future on the loop. Every stop and watch of that target in the library, and closing, waits for those. HTTP requests do
not, so a slow callback cannot fill the server's threads.

**Cost.** None.

**Test.** `CInterface.NoCallbackFollowsEitherOfTwoStopsAtOnce`.
