# A probe on the screen's pad left a frozen road

**Found by** a model that tested from outside. It is prism-9.

**How it showed.** An application's probe on the sink's own pad dropped or blocked pictures for 2 s, and the last road stood.

**Cause.** The lost view goes through that pad's probes, and needs its stream lock.

**Fix.** If a probe drops the lost view, it is drawn directly. That holds for a sink that takes ordinary memory.

**Test.** `test_a_probe_that_drops_a_screens_pictures_leaves_no_road`.

**Cost.** None.

**Still open.** A probe that blocks holds the stream lock. Drawing without that lock could race with the sink's own events, and was not tried. `test_known_bug_a_probe_that_blocks_a_screens_own_pad_leaves_its_road` shows it.
