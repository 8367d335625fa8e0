# Restarting sidelinksrc left the old road on the screen

**Found by** a model that tested from outside. It is screens-5.

**How it showed.** Within five switches of `raw`, the screen froze on the last car's road for good.

**Cause.** A pause began a flush that only the next push ended, and READY forgot that it was owed.

**Fix.** The source flushes nothing. The [gate](../gates-at-the-screens.md) belongs to the sink, and blanks it when the source stops.

**Test.** `test_a_source_that_is_stopped_leaves_no_road_and_can_start_again` in tests/programs/test_pipelines.py.

**Cost.** Leaving PLAYING waits for the blank to be drawn, for 200 ms at most.
