# A renumbered relay went on sending from its old address

**Found by** a model that tested from outside (crowd-8).

**How it showed.** Every send to a peer that was listed under its second address failed, for good.

**Cause.** The note of which address a peer had written to outlived that address.

**Fix.** If a send fails and the machine no longer has the source address, the note is dropped and the datagram is sent again.

**Cost.** None.

**Test.** The last test of `tests/programs/test_resets.py`.
