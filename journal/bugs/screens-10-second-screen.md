# A pause left the road on a second screen

**Found by** a model that tested from outside. It is screens-10.

**How it showed.** Of two screens behind a `tee`, the second kept its road through a pause of 2 s.

**Cause.** The first sink held the thread that brought the notice.

**Fix.** Each screen's [gate](../gates-at-the-screens.md) blanks it from its own thread.

**Test.** `test_a_pause_blanks_every_screen` in tests/programs/test_pipelines.py.

**Cost.** As for screens-7.
