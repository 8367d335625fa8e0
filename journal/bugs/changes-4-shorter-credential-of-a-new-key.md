# Cars passed over a new fleet key's credential if it was shorter

**Found by** a model that tested from outside. It is changes-4.

**How it showed.** After a rotation from a backup, `expiring` listed no car as waiting, and `--finish` shut them all out.

**Cause.** A credential counted as newer only by its date.

**Fix.** `wire::supersedes` puts a later fleet key first, at cars, at relays and in the merging of lists. `expiring` awaits a car that holds a longer credential than the list's, until it is seen with the new key. `apply --overwrite` also [takes in the lost renewals](suspects-17-overwrite-takes-in-credentials.md), which serves cars of 0.6.0.

**Test.** `Renewal.UnderANewFleetKeyIsTakenAndAwaitedThoughItIsShorter`, and `KeyCommands.ACarTakesANewFleetKeysCredentialThoughItIsShorter`.

**Cost.** A car of 0.6.0 that refuses such a credential is sent it up to 24 times in a session.
