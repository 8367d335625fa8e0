# One IPv6 site overbilled every IPv4 car

**Found by** a model that tested from outside (crowd-2).

**How it showed.** Sure bills were 3 to 28% too high, and streams of 0.55 Mbps were called thin.

**Cause.** Cars and relays chose one header size for the whole city, once, at their start.

**Fix.** Each datagram is billed by a `Tariff`: its own family's headers, 48 bytes through a translator, and a header for each further fragment. Only
the car knows of a translator or of fragments, and only the relay counts lost downlinks. So the car tells its tariff, in an option that 0.4.0 ignores,
until a reply shows that the relay has it. The budget plans with the longest headers among the relays that the car can reach from its cell. The ledger
now equals the carrier's count to the byte in that case.

**What lost, and wrong guesses.** Making `overhead_bytes` mean only what a tunnel adds would have changed the bills of everyone who has set it, so it
keeps its meaning. Our first version lost the tariff of a try that waited for its seat, and was 81 bytes short of 4,616. The simulator's addresses
turned out to be IPv6, and are IPv4 now.

**Cost.** Four or five bytes on a few messages of a car that is translated, fragmented or tunnelled. A city that has both families and a billed tunnel
cannot be exact in both.

**Test.** `Families` in `tests/programs/test_bills.py`, and `Billing.LostDownlinksAreBilledWithTheHeadersThatOnlyTheirCarKnows`.
