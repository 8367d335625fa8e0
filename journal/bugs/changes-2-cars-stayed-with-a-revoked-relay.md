# Cars stayed with a revoked relay

**Found by** a model that tested from outside. It is changes-2.

**How it showed.** All cars still used it 40 s after `apply`, and it hid a viewer's revocation from them.

**Cause.** Cars put their questions only to the relay that carried repairs, and nobody told that relay.

**Fix.** Cars ask both relays of their path, and the others in turn. `apply` also gives a revoked relay the revocations, so an unaltered one sends its cars away.

**Test.** `NewsAtRate.TheirOwnRelayCannotHideThatItIsRevoked`, and `test_a_revoked_relay_is_told_and_named_and_no_relay_is_no_success` in `test_apply_verdicts.py`.

**Cost.** `apply` can take 3 s longer while a revoked relay's address is silent. See [the decision](../asking-for-news.md).
