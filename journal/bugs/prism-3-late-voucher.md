# A late car vouched for later fixes

**Found by** a model that tested from outside. It is prism-3.

**How it showed.** Our fixes were 0.85 s late, and a third car's 0.4 s. An untimed car 12 m behind was shown as 9 m ahead.

**Cause.** Fixes within 0.5 s of another car's were taken for prompt, though that car may be 0.5 s late itself.

**Fix.** A car vouches only for fixes that are at most 50 ms later than its own. From there to 0.5 s it proves nothing.

**Test.** `GnssTimes.ACarVouchesOnlyForFixesThatAreAsPromptAsItsOwn`.

**Cost.** A car with no synchronised clock shows no untimed car until it has heard one whose fixes are about as late as its own, or later. A lag of up to 0.55 s can pass.
