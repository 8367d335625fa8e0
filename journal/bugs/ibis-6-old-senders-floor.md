# A sender of 0.6.0 with no floor keeps its upgraded viewers from asking

**Found by** a model that tested from outside. It is ibis-6, the rest of [heron-3](heron-3-low-floor.md). It is not fixed.

**How it shows.** A sender of 0.6.0 with `floor_percent = 0` is revoked. Its upgraded viewer sends no uplink, and still shows every frame 25 s later. With an upgraded sender the video ends.

**Cause.** That release goes by its nominal rate, so it says that it has a repair path. Its viewers then ask only with the credit that it lends, and it has none.

**What was weighed, and not built.** A least value for the welcome's `inquiry_share` would change nothing, since a stream with a path names none.
A viewer could spend a purse of its own while it is lent nothing. But it is not told the floor, so such a sender looks like one that has spent its budget, whose stream would then pass the cap.

**Test.** `test_known_bug_its_viewer_drops_it` in `test_old_senders_floor.py`.
