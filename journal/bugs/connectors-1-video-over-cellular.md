# A dead radio sent the whole stream over cellular

**Found by** a model that tested from outside (connectors-1).

**How it showed.** With `peers`, the radio went down, and 108% of the video crossed the modem, unbilled, while the car said that it was ready. Offers,
feedback and the search for a camera or gpsd went the same way. Our own test added an RTP output, and counted 145 kB of strays from one car in two
seconds.

**Cause.** Those sockets were bound to no interface. A link that goes down takes its route with it, and the modem's default route takes over.

**Fix.** `CellularFence` belongs to the process, so a new socket is covered without anyone remembering it. Every UDP socket that is neither billed nor
bound to an interface asks for its route every 100 ms, is refused if that leads over cellular, and names the interface in each datagram. So a route
that changes between two looks cannot move a byte. TCP sockets are bound to that interface before they connect. A radio that reaches no peer is named
in the status.

**What lost, and wrong guesses.** Asking for `interface` beside `peers` would have left the manual's config unsafe. Looking at the route without
pinning the interface would leak until the next look. Binding the radio's socket would have made it deaf on other interfaces. The first rule was wrong
three times, as a second tester showed: [link-1](link-1-neighbours-of-a-router.md), [link-5](link-5-wide-route.md) and
[link-6](link-6-routed-by-source.md).

**Cost.** If the modem is not named, a peer, camera, gpsd or display that only the default route reaches is refused. A camera's name is still looked
up by the system's resolver, which we cannot fence.

**Test.** `tests/programs/test_fence.py`.
