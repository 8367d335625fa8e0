# A disaster left the days that 0.6.0 had closed in doubt

**Found by** a model that tested from outside. It is cobalt-1.

**How it showed.** An office read a bill, 0.6.0 closed a day, and the fleet was upgraded and backed up. After the loss of every disk, the office's `doubt` made that day a lower bound for good.

**Cause.** A machine trusts a statement that it has not seen only if the closer found its stamps, and 0.6.0 did not record what it found.

**Fix.** A backup gives each such statement the stamps that it finds after it has read the ballots. The statement is older than that finding, so no loss that those stamps would show came before it.

**Test.** `Stamps.ABackupVouchesForTheStatementsOfAnEarlierRelease` failed before. `StampsAfterAShortClose.NoBackupVouchesForThatOfAnEarlierRelease` has a day that was closed short.

**Cost.** A backup has as many more rows for each old day as a new day has.

**What is left.** If only backups of 0.6.0 are restored, take two histories. In one the day was closed whole. In the other every disk went back to before the office's stamp, and the day was closed short.
The restored rows and the office's file can be the same in both, so the doubt must stay. `KnownBugOfStamps.AMachineThatMissedACloseOfAnEarlierReleaseDoubtsItsDay` shows it.
