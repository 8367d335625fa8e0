# A probe on the screen's pad left a frozen road

**Found by** a model that tested from outside. It is prism-9.

**How it showed.** An application's probe on the sink's own pad dropped or blocked pictures for 2 s, and the last road stood.

**Cause.** The lost view goes through that pad's probes, and needs its stream lock.

**Fix.** If a probe drops the lost view, it is drawn directly. That holds for a sink that takes ordinary memory.

**Test.** `test_a_probe_that_drops_a_screens_pictures_leaves_no_road`.

**Cost.** None.

**The second fix.** A probe that blocks holds the stream lock. So the gate has a lock of its own, which pictures and serialised events take inside the probes, and the lost view always goes straight to the sink under it.
That replaces the first fix. The pad learns new caps a moment after its sink, so the gate keeps them too. `test_a_probe_that_blocks_a_screens_own_pad_leaves_no_road` shows it.
Probes on that pad no longer see the timer's lost view. A sink that takes neither ordinary nor [GL memory](osprey-8-gl-screens.md) still gets it through its probes, and was not tried.
