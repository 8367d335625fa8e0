# A change of key cost sound viewers their places or their pictures

**Found by** a model that tested from outside. They are rudder-1 and rudder-3.

**How it showed.** Another viewer was revoked. A viewer in a burst of 1.3 s lost its place to a waiting car, and one that its sender could not hear on the radio showed none of 450 whole frames.

**Cause.** The sender ended every viewer's session, and the new key came only with a new join.

**Fix.** Only viewers whose credentials are void are dropped. The others keep their sessions, places and credit. Every later direct notice brings them the key, encrypted under their own session,
and one goes ahead of each frame for 6 s. Nothing acknowledges it, so it needs no way back. A viewer of 0.6.0 keeps its place too, and is told to join again.

**Test.** `KeyChanges.*`, of which two were the expected failures.

**Cost.** A flag in joins, and 16 bytes in each direct notice for the rest of a viewing. A viewer of 0.6.0 that its sender cannot hear still has no picture.
