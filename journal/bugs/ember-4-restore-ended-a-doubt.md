# A restore on new relays ended the doubt that its backup carried

**Found by** a model that tested from outside, as ember-4. Release 0.4.0 does not have it.

**How it showed.** A loss was accepted without a site, and a backup of that time was restored on relays that were all new. The bill then gave 0 for 4,560 acknowledged bytes, and exited 0.

**Cause.** New relays count their lives from the start again, so the new disk of that site seemed older than the life that was written off.

**Fix.** It is [that of ember-2](ember-2-replacement-passed-for-the-lost-disk.md), which has the cost and the options that lost. The life that was written off must be among those that ran on the disk.

**Test.** `AcceptedLoss.StaysInDoubtWhenItsBackupIsRestoredOnRelaysThatAreAllNew`. The tester's script holds.
