# A recording's full disk left the road on the screen

**Found by** a model that tested from outside. It is screens-6.

**How it showed.** The road still stood 3 s after the disk had filled.

**Cause.** After a failed push, the source ended its stream with no blank.

**Fix.** Each [gate](../gates-at-the-screens.md) draws VIEW LOST straight into its sink before any end of stream.

**Test.** `test_a_recordings_full_disk_leaves_no_road` in tests/programs/test_pipelines.py.

**Cost.** None. The error still ends the video.
