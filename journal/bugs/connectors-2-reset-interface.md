# A radio or modem that was reset never worked again

**Found by** a model that tested from outside (connectors-2).

**How it showed.** Under the packaged unit, an interface that was removed and came back stayed dead until a restart. On a 464XLAT carrier there were
never any repairs.

**Cause.** Without `CAP_NET_RAW`, Linux binds a socket to an interface only once. We bound the old socket again, dropped the error, and ran our tests
as root.

**Fix.** A new interface gets a new socket. The loop watches an epoll descriptor that holds it, so nobody has to register it again. A failure to bind
is in the status. Every test in network namespaces now runs the programs with no capabilities.

**What lost, and wrong guesses.** Granting the capability would not help users of the library. `dup2` keeps the number but loses the loop's
registration.

**Cost.** One more level of epoll for a socket that is bound to an interface. We did not measure it.

**Test.** `tests/programs/test_resets.py`, and the translator in `test_bills.py`.
