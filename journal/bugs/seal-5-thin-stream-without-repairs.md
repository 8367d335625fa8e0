# Viewers spent on a thin stream whose repairs were off

**Found by** a model that tested from outside, as seal-5.

**How it showed.** With `repair = false`, a cap of 1% and 0.1 Mbps, the viewers' questions about revocations cost 1.36%.

**Cause.** A sender said that it was thin only if its repairs were on. Promise 5 says that a thin stream spends nothing.

**Fix.** The welcome has one more flag, which 0.4.0 ignores, and such a stream's viewers ask nobody. Any other stream earns 5 kB a second under its
sender's cap, and three viewers' questions take under 200 bytes of that.

**What lost, and wrong guesses.** The welcome could carry the cap, but that needs a field, and the welcome ends in a list. Using the flag `thin` would
have changed what viewers say from off to thin.

**Cost.** Viewers of such a stream no longer learn by themselves that its sender is revoked, as with [any thin
stream](keys-1-revoked-before-it-began.md). A sender of 0.4.0 does not set the flag.

**Test.** `Inquiries.ViewersKeepToTheLowerCapOfASenderWithoutRepairs`, which was the expected failure.
