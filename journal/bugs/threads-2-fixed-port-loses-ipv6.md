# A car with a fixed cellular port reached no IPv6 relay

**Found by** a model that tested from outside. It is threads-2.

**How it showed.** With `listen = "[::]:7402"` there were no repairs, and the log blamed the routes.

**Cause.** The IPv4 socket also opened an IPv6 outlet on that port. The IPv6 socket then could not bind, which was taken for a kernel without IPv6.

**Fix.** A socket opens outlets only in its own families. Only `EAFNOSUPPORT` is passed over.

**Test.** `Outflows.OfAModemWithAFixedPortReachRelaysOfEitherFamily`.

**Cost.** None.
