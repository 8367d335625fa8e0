# A blind viewer's failover is late among many slow neighbours

**Found by** a model that tested from outside, as lane-3. It is open, and release 0.4.0 does not have it.

**How it shows.** The near relay is cut off while one of three viewers has heard nothing on the radio for a second. With 24 or 60 neighbours that are 26 to 40 ms away, 8 of 22 failovers
took from 2.1 s to over 3.7 s. Few repairs are in time over such relays.

**Cause,** from one trace. The sender waits for a quicker relay until just enough time is left for a summons, which a blind viewer does not hear. It then takes the newest of the slow relays, and
the viewer has not reached that one in its own search.

**Tried.** We built two such scenes in virtual time, with two viewers and with three, and neither showed it. So we could not judge the cure that we had written, which keeps the older of two
like relays while a viewer is blind, and did not keep it. Taking 960 ms off the deadline is the other candidate.

**Test.** There is none yet.
