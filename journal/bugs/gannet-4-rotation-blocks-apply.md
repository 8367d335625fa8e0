# Rotating the longest-lived relay made every `apply` exit 2

**Found by** a model that tested from outside. It is gannet-4.

**How it showed.** The list was called older than the last that was applied, and `sign-city` did not mend it.

**Cause.** A rotation dropped the old keys from `known-keys.csv`, whose last expiry must never go back.

**Fix.** Replaced keys stay in that file.

**Test.** `test_the_relay_that_lasts_longest_gets_new_keys`.

**Cost.** A folder that 0.6.0 has left so needs one `apply --overwrite`.
