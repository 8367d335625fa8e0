# Two stale relays satisfied each other for `recover`

**Found by** a model that read the code. It had no number.

**How it showed.** It was seen in the code: one answer from any peer let a relay obey a write-off.

**Cause.** That peer may have missed the same revocation.

**Fix.** The relay must hear enough peers to make half of the city, or 16. Otherwise it needs an `apply` in the last 10 minutes, as before.

**Test.** `test_stale_relays.py`.

**Cost.** With over half of the relays down, `recover` needs an `apply` first.
