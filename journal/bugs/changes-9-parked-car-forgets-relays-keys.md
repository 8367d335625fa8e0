# A parked car forgot the relays' keys

**Found by** a model that tested from outside. It is changes-9.

**How it showed.** After rotations of both kinds of key, it had no repair path, though it had `credentials.csv`.

**Cause.** It drops the sites that a retired fleet key signed, and its own file had only void keys.

**Fix.** It takes the relays' keys from the list that brings it the new fleet key. Keeping the old slips would have let a thief of the old key hold the car at a relay of their own.

**Test.** `KeyCommands.AParkedCarTakesTheRelaysKeysFromTheListThatBringsANewFleetKey`. It replaces an expected failure that demanded the old slips.

**Cost.** None.
