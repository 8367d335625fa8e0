# A stamp was credited to a dropped datagram with the same number

**Found by** a model that tested from outside, as wheel-9.

**How it showed.** Behind a queue that drops, and a firewall that refuses one send in ten, cars were billed 0.3 to 0.9% too much. They are exact now.

**Cause.** The kernel's numbers begin again after each failed send, and a stamp went to the oldest datagram with its number, which had often been
dropped.

**Fix.** A stamp is for those with its number that could still be in the queue: the queue has not been empty since, and nothing later has left. If
there are several, they count as sent only once each has a stamp. A datagram that is left in doubt is billed by the other end's count.

**What lost, and wrong guesses.** Not beginning again fails because a failed send may or may not use up a number, by its cause and the kernel's
version. Linux 6.13 lets the sender choose the number, but Debian 12 has 6.1. Stamps that bring the datagram back would be exact, and would fill the
receive buffer.

**Cost.** A datagram that is in doubt, and is then lost on its way, is not billed.

**Test.** `UdpSocket.TellsWhichBilledDatagramsLeft`, seen to fail without the fix. The tester's script holds for a car and for a relay.
