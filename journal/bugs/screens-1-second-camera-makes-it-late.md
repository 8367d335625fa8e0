# A second live source made every picture late

**Found by** a model that tested from outside. It is screens-1.

**How it showed.** Beside a camera of 15 pictures a second, 180 of 180 pictures were drawn 67 ms after capture, and were counted as in time.

**Cause.** The source assumed that its sink waits 15 ms. A pipeline gives every sink the largest latency of any branch.

**Fix.** A [gate](../gates-at-the-screens.md) at the sink turns its waiting off, and reads the clock just before it draws. The case now has 0 late of
180, at a median age of 4.4 ms.

**Test.** `test_no_picture_waits_in_its_sink` in tests/programs/test_pipelines.py.

**Cost.** The sink's `sync` and `qos` are turned off, so a screen cannot be kept in step with sound.
