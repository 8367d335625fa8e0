# A balancer that changed the family of addresses changed the bill

**Found by** a model that tested from outside. It is platforms-4.

**How it showed.** Sure bills were 2.8 to 4.8% high when a balancer reached the relay over IPv6. Our test of the other way round, IPv6 cars and an IPv4 backend, was 1.3% low.

**Cause.** The relay inferred a car's headers from the source of its datagrams.

**Options.** The family of the site's listed address mends the first case. But the city file is a copy, and a car may hold another version while a site moves to IPv6.

**Fix.** The car owns that fact. It says so whenever its headers are not 28 bytes, as a car behind 464XLAT already did, and the relay looks at no address.

**Test.** `test_a_balancer_that_reaches_its_relay_over_ipv6_adds_no_headers`, and its reverse.

**Cost.** Two bytes in each attach over IPv6, and about four in each try. The simulator's IPv6 cars already paid those, so no figure moved.

**Beside it.** A health check that began with a digit or a capital was logged as a car of an older release. Only a long handshake that is not text counts as one now.
