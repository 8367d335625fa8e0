# With gpsd, the library aborted a program with over 1,024 files open

**Found by** a model that tested from outside. It is cabin-3.

**How it showed.** It ended in SIGABRT as soon as gpsd answered.

**Cause.** libgps's wait uses `FD_SET`.

**Fix.** That call is gone: see [connectors-6](connectors-6-gpsd-lost-for-good.md).

**Cost.** None.

**Test.** None of its own.
