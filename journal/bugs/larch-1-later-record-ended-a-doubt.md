# A later record of a loss ended a machine's doubt

**Found by** a model that tested from outside. It is larch-1. It came with [the fix of tools-1](tools-1-second-machine-doubted-closed-days.md), and was never released.

**How it showed.** All relays went back to snapshots that lacked only the office's stamp, and the timer closed the day short. The office doubted that day until
another loss was recorded. Its bill was then sure, with 3,492 of 7,124 bytes.

**Cause.** Any record that was new to a machine was taken for that of the loss that took its stamps, and vouched for the days that it spared.

**Fix.** A record vouches only if another machine made it for its own missing stamps, and every start that is new to this machine found no stamp at all. A machine
that has once missed its stamps in any other way notes that, and takes no record's word until it has given them up.

We first required at least one such start. `test_disasters.py` then failed with a false doubt, since an accepted loss is written in place of one.

**Test.** `StampsAfterAShortClose.*`.

**Cost.** After a rollback, or if all relays restart between steps 3 and 4, step 4 doubts the days that were closed since that machine's last bill, as 0.6.0 did.

**What is left.** If every disk is lost after the short close, and before the office has looked, no trace of the rollback remains, and the office takes the timer's
word. 0.6.0 doubted that day. `KnownBugOfShortCloses.TheLossOfEveryDiskHidesARollbackThatNobodyHadSeen` shows it. To the office it looks just like tools-1. A
statement would have to list the stamps that its closer found. [It now does](gannet-3-closed-days-doubted-without-the-timers-machine.md).
