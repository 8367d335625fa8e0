# A viewer was billed for another viewer's copy of a repair

**Found by** a model that tested from outside. It is workers-5.

**How it showed.** Behind a head-drop queue, the bill was 0.1% to 0.2% too high.

**Cause.** A stamp was matched by a datagram's first 40 bytes, in which two viewers' copies can agree.

**Fix.** `Fingerprint` also compares the tag at the end. For a first fragment, which lacks that, it prefers the datagram with the same destination.

**Test.** `Outflows.TellTwoViewersCopiesOfARepairApart`.

**Cost.** Each stamp is read whole, and not only its first 192 bytes.
