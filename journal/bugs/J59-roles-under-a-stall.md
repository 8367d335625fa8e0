# A test counted the frames that a stalled camera skips

**Found by** a model that stalled the real-time tests ([ci.md](../ci.md)), and left it. It is J59.

**How it showed.** `RunCommand.RolesStartedApartMakeOneRun` demanded 540 frames due, to within 30. With its processes stopped for 300 ms every 2 s it
found 503.

**Cause.** A camera that is held up skips frames, and a frame that was never captured is not due. The test was wrong, and the product was not.

**Fix.** The test adds the frames that the senders' recorded stalls can explain, and demands the same 510. With no stall on record it is as strict as
before, and it now allows no more than 540. The test of cars in their own processes shares the count, and no longer credits a camera with its
receivers' stalls.

**What lost, and wrong guesses.** A wider margin would have hidden missing frames in runs with no stall.

**Cost.** None.

**Test.** The same test, run while its processes were stopped for 300 ms every 2 s.
