# A low floor silently ended repairs and revocations

**Found by** a model that tested from outside. It is heron-3.

**How it showed.** With `floor_percent = 0` a sender sent no uplink, blamed its SIM, and kept a revoked viewer.

**Cause.** The nominal rate decided whether a stream had a path, but the floor pays for it.

**Fix.** A stream is thin if its floor is under a fifth of the least rate, and says so. Its cars ask as if the floor were at least 50 kbit/s. In a sweep in virtual time, at 0.5, 1 and 4 Mbps, floors under 0.1 Mbps bought at most 3 repairs in 10 s, against 3 to 16 at 0.125.

**Test.** `News.ASenderWithALowFloorSaysThatItHasNoRepairsAndDropsARevokedViewer`.

**Cost.** Video that declares a floor under 50 kbit/s, and falls under that rate, can go over the cap by its cars' questions. Refusing such a config would have stopped cars at their upgrade.
