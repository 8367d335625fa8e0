# A recording that stalled froze the screen

**Found by** a model that tested from outside. It is screens-7.

**How it showed.** One road stood for 3.7 s while a recording's writes stalled.

**Cause.** The timer for a lost view ran on the thread that was blocked in the push.

**Fix.** Each [gate](../gates-at-the-screens.md) has a timer on a thread of its own. In the case, the road now stands for 0.19 s.

**Test.** `test_a_recording_that_stalls_leaves_no_road` in tests/programs/test_pipelines.py.

**Cost.** A thread and one kept picture for each screen. The library has a new call, `sidelink_draw_lost_view()`, since the plugin uses only the
library.
