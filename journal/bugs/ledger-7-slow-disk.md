# One slow disk made a close last for minutes

**Found by** a model that tested from outside, as ledger-7.

**How it showed.** 228 s, where a dead relay cost 8 s.

**Cause.** The first three homes were always asked.

**Fix.** A site whose last write took over 100 ms, and eight times as long as most others', is asked last. The tester's whole script now takes 40 s.
The slow stop at SIGTERM was not looked at.

**Test.** `ClosingWithSilentSites.OneThatWritesFarMoreSlowlyThanTheOthersIsAskedLast`.
