# A raw output's lost view waited for fresh memory

**Found by** a model that ran the real-time tests again and again, as ci-3.

**How it showed.** `outside.pictures` failed once with `frames.not_blanked`. A road had stayed for 204 ms, where 200 are promised, just as the lens was covered.

**Cause.** The timer is at 184 ms, and leaves 16 for a busy computer. A lost view with a new reason was drawn only then, into a fresh huge page. In six runs that took 0.2 to 8.8 ms, and about 7 ms in 7 of
18 drawings. This is a virtual machine, which we suppose has to get such a page from its host. The late blanks of those runs were all at these drawings. We did not see what took the rest of the 20 ms.

**Fix.** The lost view is drawn into the memory that the output keeps ready for its next road.

**What lost.** Drawing it when the reason changes would not help, since the reason usually changes just before the view is lost.

**Cost.** A road that comes in the few milliseconds after such a drawing waits for the next spare memory.

**Test.** `SlowMemory.ALostViewWaitsForNone` withholds fresh memory, and failed before.
