# Replacing a long-lived key blocked its revocation

**Found by** a model that tested from outside. It is changes-7.

**How it showed.** `apply` called the current list older, and delivered nothing.

**Cause.** The latest expiry stood for the list's age, and only one kind of refusal delivered revocations.

**Fix.** The list is compared with `known-keys.csv`, which keeps revoked keys too. Every refusal now delivers the revocations.

**Test.** `test_the_key_that_lasts_longest_is_replaced` and `test_a_revocation_passes_a_mistyped_file` in `test_apply_verdicts.py`.

**Cost.** `apply` reads `known-keys.csv` when the list has changed.
