# A start with an older city file overwrote the relay's kept copy

**Found by** a model that tested from outside, as seal-3.

**How it showed.** `city-in-use.toml` then had the old version and a voided site key, so the file that the manual says to start again from was refused
by the other relays.

**Cause.** The fix of [keys-9](keys-9-older-city-file.md) saved the older file's sites with the newer chain.

**Fix.** A file that is older than the kept copy gives it nothing but records.

**Cost.** Two more reads of a small file at each reload.

**Test.** `test_an_older_copy_of_the_city_file_undoes_no_revocation` in `test_reloads`, seen to fail without the fix.
