# Pictures reached a waiting reader after 50 ms

**Found by** the benchmark of real cars in 0.4.0. It is K1.

**How it showed.** 63 of 37,764 pictures were late with rows and the shared clock, and 2 of 56,646 without.

**Cause.** The two causes of [clients-5](clients-5-picture-outstays-its-deadline.md), which has the fix and its cost.

**What lost, and wrong guesses.** The benchmark needs an idle machine, and has not been run again. So it is not shown that none is late now. A reader
that the kernel holds up inside a picture can still finish it late.

What is left has no fix. Reading the clock and handing a picture over are two steps, and neither a pipe nor UDP takes a deadline, so a stall between them
makes one picture late.

**Test.** That of clients-5. The two of `test_stalled_outputs.py` put such a stall there, and are expected failures.
