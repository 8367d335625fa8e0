# After one full receive buffer, the next datagram that a queue dropped was billed

**Found by** a test that failed now and then in CI, after the mend of road-10.

**How it showed.** `test_what_the_queue_of_a_relay_drops_is_not_billed` failed once, by one repair. Under load it failed in 10 of 224 runs, always by
the relay's count.

**Cause.** A full receive buffer has no room for stamps, so a datagram without one is taken to have left if the socket has dropped anything since the
last review. But a review reads that count only while a datagram lacks its stamp. So drops from long before, as when a relay catches up on a busy
machine, were laid to the first datagram that a queue dropped.

**Fix.** Each arrival carries the socket's count of drops. While no datagram awaits its stamp, that becomes the count to compare with.

**What lost, and wrong guesses.** We first suspected the stamps' numbers, which begin again after a failed send. But that would swap two datagrams'
sizes, and the excess was always whole repairs.

**Cost.** None.

**Test.** `test_nor_is_it_after_that_relay_has_once_been_flooded` in `test_bills`, seen to fail without the fix.
