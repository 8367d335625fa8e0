# A cell's name was ignored if its message was overtaken

**Found by** a model that tested from outside. It is workers-7.

**How it showed.** Senders that had moved stayed in their old cell's gauge, and hid its queue.

**Cause.** The relay took a name only from a session's newest datagram. It answered either way, so the sender stopped telling it.

**Fix.** A name yields only to a later name.

**Test.** `Crowd.ACellsNameThatIsOvertakenYieldsOnlyToALaterName`.

**Cost.** Four bytes in a session.
