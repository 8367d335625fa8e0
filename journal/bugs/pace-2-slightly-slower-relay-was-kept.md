# A relay that made every repair late was kept if it was only a little slower

**Found by** a model that tested from outside. It is pace-2.

**How it showed.** The round trip to the relay in use grew to 53 ms, while its four neighbours took 30. Of 57 damaged frames none was rescued, and the stream never moved.

**Cause.** It is that of [pace-1](pace-1-2-slowness-hid-other-faults.md). A round trip of 50 ms made the relay "slow", which hid that a receiver was late. A slow relay was left only for one that
was 25 ms sooner.

**Fix.** A rival that answers while a receiver is ill served is auditioned as well as raced, and wins if its sounding is in time.

**Cost.** In a slow cell, a stream with a late receiver pays for auditions too.

**Test.** `Recovery.ASlowRelayIsLeftThoughNoOtherIsClearlySooner`.

**On the real programs.** The tester's script now moves in 0.7 s, and 54 of 58 damaged frames are rescued.
