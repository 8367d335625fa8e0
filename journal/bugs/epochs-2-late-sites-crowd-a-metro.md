# Late sites put a majority of every shard in one metro

**Found by** a model that tested from outside. It is epochs-2.

**How it showed.** Two new relays were over 30 s late. Every shard went to three homes of which one metro had two, and its loss left 4,212 of 40,022 bytes.

**Cause.** The mover took whatever was left of the planned homes, if they were no fewer than the present ones.

**Fix.** It also demands that no metro or domain is vital to them unless it is to the present homes or to the planned ones.

**Test.** `LateSites.LeaveNoMetroWithHalfOfAShardsHomes`.

**Cost.** A retired relay must run until the late ones have started.
