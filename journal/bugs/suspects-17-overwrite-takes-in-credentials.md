# `apply --overwrite` forgot the lost folder's members, keys and renewals

**Found by** a model that tested from outside. These are suspects-17, suspects-9 and a part of changes-4.

**How it showed.** A car that was enrolled after the backup was never renewed. `sign` accepted keys that only the lost folder had signed, after their revocation.

**Cause.** The command replaced the relays' list without reading it.

**Fix.** It reads their edition, and `FleetFolder::take_in` merges it and names what was new. Keys that lose their place in the list stay in `known-keys.csv`, so a later revocation covers them.

**Test.** `test_overwriting_takes_in_the_members_and_renewals_since`. `test_a_backup_takes_the_keys_that_the_relays_have_had_since` now finishes the rotation without copied key files, and its refusal has moved to `KeyCommands.ARotationIsNotFinishedWhileTheListLacksARelaysPresentKeys`.

**Cost.** Members that a thief of `fleet.key` has delivered are taken in too, and named. Relays of 0.6.0 cannot be asked, and the command says so. Keys that a lost folder signed and never applied are still unknown: a request has no date, and the revocation none finer than a second.
