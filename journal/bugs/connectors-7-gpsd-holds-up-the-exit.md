# A silent gpsd or name server held up SIGTERM

**Found by** a model that tested from outside. It is connectors-7.

**How it showed.** The car still streamed when its unit killed it. With a named camera it took 18.9 s.

**Cause.** Closing first joined threads that were inside `connect` or `getaddrinfo`.

**Fix.** See [connectors-6](connectors-6-gpsd-lost-for-good.md) and [clients-15](clients-15-hung-camera-stops-the-api.md). A name is looked up
on a thread that nobody joins.

**Cost.** None.

**Test.** `Hangs.test_gpsd`, `Hangs.test_the_name_server`.
