# A finished rotation did not end a relay's old key

**Found by** a model that tested from outside, as keys-3.

**How it showed.** After `rotate relay --finish` and SIGHUP, the relay went on opening sessions under the old key until it was restarted.

**Cause.** The reload compared only the credential, which `--finish` does not change.

The finder suspected by reading that the old key could then pass for any car. It can: a test works out a car's shared secret from the relay's secret
key and the car's public credential, and is attached as that car.

**Fix.** The reload compares the keys too. Each session remembers which of the relay's keys opened it, and ends when that key is withdrawn, or a thief
could keep one open for ever. An interrupted `--finish` is covered by [keys-4](keys-4-interrupted-commands.md).

**What lost, and wrong guesses.** Ending every session at a change of keys needs no memory, but would make all of the city's streams fail over at
once.

**Cost.** A stream that has stayed at one relay since before the rotation attaches again. A session takes 32 bytes more.

**Test.** `Crowd.AKeyThatIsWithdrawnPassesForNoCarAndItsSessionsEnd`, and `test_a_finished_rotation_ends_the_old_key_without_a_restart` in
`test_reloads`. Both were seen to fail without the fix.
