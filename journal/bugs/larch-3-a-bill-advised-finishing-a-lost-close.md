# A bill advised finishing a close that a loss had undone

**Found by** a model that tested from outside. It is larch-3.

**How it showed.** Two of three disks were lost just after a close. The bill said only that the day was being closed, and advised closing it again.

**Cause.** The reading failed at the undecided ballot, before anything looked at the losses.

**Fix.** That failure now reads the shard's losses, and advises the archive if one touches the day. A loss that only the stamps show is added to any failed reading's message.

**Test.** `Stamps.ABillAdvisesTheArchiveForACloseThatALossHasUndone`, which was the expected failure. The finder's script holds.
