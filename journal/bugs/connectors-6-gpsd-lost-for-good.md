# After gpsd's computer lost power, the car never had a position again

**Found by** a model that tested from outside. It is connectors-6.

**How it showed.** None came in the 30 s that were waited.

**Cause.** libgps connects by a call that blocks, and a silent connection was never given up.

**Fix.** The car owns the socket, which never blocks, and libgps only parses. After 1.2 s of silence it asks for the version, and after 3 s it
connects again. The status has `gpsd_trouble`. This also ends the spin on half a line (keys-11).

**Cost.** A few bytes a second to a gpsd that has no receiver.

**Test.** `Hangs.test_gpsd`.
