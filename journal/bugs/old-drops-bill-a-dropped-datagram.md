# A relay still billed a few datagrams that its queue had dropped

[Counting on evidence](../counting-on-evidence.md) has replaced this fix in whole or in part.

**Found by** a test that failed now and then in CI, after the mend of road-10.

**How it showed.** `test_what_the_queue_of_a_relay_drops_is_not_billed` failed once, by one datagram of a repair's size. Under load it failed in 10 of 224 runs, always by
the relay's count.

**Cause.** A datagram with no stamp counts as having left unless its driver is known to stamp, and a relay learnt that for each destination by itself. So the first
datagram to a car was billed if the queue dropped it. A print in five failing runs showed that case each time.

**Fix.** All destinations of a socket are taken to share a driver. If that is wrong, the relay counts too little, and the car's own count makes up for what arrived.

**A wrong guess that was a bug too.** We first blamed the rule for a full receive buffer, which has no room for stamps. The socket's count of drops was read only while a
datagram lacked its stamp, so drops from long before were laid to the next datagram that a queue dropped. Each arrival now brings that count up to date. The test still
failed in 7 of 206 runs after that.

**Cost.** A relay whose cars are behind two interfaces, of which only one stamps, does not count downlinks through the other. Those that are lost on the way go unbilled.

**Test.** `test_nor_is_it_after_that_relay_has_once_been_flooded` in `test_bills` fails without the second mend. The first has only the test that showed it, which fails in
about one run in 25 without it.
