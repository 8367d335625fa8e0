# A stall of the display ended with a stale picture

**Found by** a model that tested from outside. It is screens-2.

**How it showed.** 18 and 21 of 60 stalls of 0.3 s ended with a road up to 314 ms old.

**Cause.** A sink judges lateness before it waits for a timestamp, so about 10 ms of every 33 lay after the last check.

**Fix.** No sink waits any more, and its [gate](../gates-at-the-screens.md) makes the last check.

**Test.** `test_no_picture_waits_in_its_sink` in tests/programs/test_pipelines.py. It lengthens the wait, since a stall could also hit the instant
that no check can cover.

**Cost.** As for screens-1.
