# Cars that came back from a silence passed `cars_max`

**Found by** a model that tested from outside. It is workers-9.

**How it showed.** A relay with a limit of 400 served 800 cars.

**Cause.** A silent car gave up its place, and its next datagram took one with no look at the limit.

**Fix.** It needs a free place like any other car. Until then its uplinks are billed and counted as `limit_reached`, and it is sent nothing but the receipt for a last report.

**Test.** `SmallRelay.ACarThatReturnsFromASilenceWaitsForAPlaceLikeAnyOther`.

**Cost.** A car that comes out of a tunnel to a full relay must fail over to another.
