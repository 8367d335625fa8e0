# `status` passed relays that had another city file

**Found by** a model that tested from outside, as operator-6.

**How it showed.** Nine relays had refused an edited file of the same version, and `status` exited 0. It also did when the operator's copy was older
than theirs.

**Cause.** It compared only whether the relay's version was lower.

**Fix.** A relay's status has a digest of the city in use, and `status` fails unless that equals the operator's. It says which is newer, and why a
reload was refused. The alert `CityFilesDiffer` compares digests too. A relay of 0.4.0 gives no digest, so its version must be equal.

**What lost, and wrong guesses.** A digest of the file's bytes would differ for a comment. The addresses for queries are left out, because an operator
may reach those through tunnels.

**Cost.** An operator's copy with other UDP addresses than the relays' now fails `status`.

**Test.** `test_status_fails_unless_the_relays_have_the_very_same_file` in `test_reloads`, which fails with the program of 0.4.0.
