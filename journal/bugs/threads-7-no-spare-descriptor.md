# A car with no spare descriptor took its links for dead

**Found by** a model that tested from outside. It is threads-7.

**How it showed.** No frame was rescued, and the status said that both links had no carrier.

**Cause.** Each question to the kernel opened a socket, and a failure to ask was answered with no.

**Fix.** Questions about links, routes and queues use sockets that are already open. Only the source address needs a new one, and the last answer stands if there is none.
The fence still needs a descriptor for a link that is not named, and sends nothing while it has none.

**Test.** `Outflows.OfAModemNeedNoSpareDescriptor`.

**Cost.** One more descriptor for each link in use.
