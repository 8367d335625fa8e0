# An open HTTP connection, or a lookup under way, fell back to the modem

**Found by** a model that tested from outside. It is sorrel-4. A model that read the code found the same of a VPN.

**How it showed.** Ethernet went down while the modem had the default route. A scraper's connection then sent 8,688 bytes over cellular in 20 s, and a lookup sent two questions. None was in any bill.

**Cause.** The route was looked at once, and neither socket was held to a link. A VPN's link was not taken for the modem's.

**Fix.** An accepted socket is bound to the link that it came by. Binding it to the link that the routes prefer would have cut off a client of a car with two links on one subnet, since a bound socket hears only its own.
The C library's resolver cannot bind its sockets, so it is pointed at ports of ours on loopback, and we pass its questions on by sockets that are bound. Its search list and its files work as before.
A tunnel is taken to go the way of the default route, and is asked about again before each answer.

**Wrong guess.** At first a tap counted as a tunnel. A tester showed that this reset a virtual machine on the car's own computer. Every tap was then answered, until [otter-4](otter-4-vpn-on-a-tap.md).

**Test.** `test_fence_names_and_http.py`: four of its tests failed before. It also has the test that sorrel-2 lacked, and honest clients and servers that must still be served. Both cases on the real programs hold, and so do their controls.

**What is left.** A resolver on the car is another program, and nothing tells beforehand whether it will answer from its own table. We weighed passing over every server on loopback, which would
lose a camera that the car's own `dnsmasq` names, and built it only [later](resolver-on-the-car.md). The kernel still answers a connection's first packet,
a client whose link has no route back is not held, and a VPN can move while one answer is in flight.

**Cost.** Metrics can no longer be scraped through a VPN while the modem has the default route. A name server is not asked again by TCP when its answer is cut short.
