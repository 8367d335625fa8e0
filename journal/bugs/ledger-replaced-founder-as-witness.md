# A founder whose disk had been replaced was taken for a witness

**Found by** a model that read the fix of sable-8. It was never released.

**How it showed.** In virtual time, two of three relays went back to before a growth, and acknowledged entries with the third. Their disks were then emptied, and they caught up in the new epoch.
When the third returned, it let the homes answer before it had handed those entries in. Sure answers lacked them meanwhile.

**Cause.** `only_missed_the_move` went by a founder's site, and not by its disk.

**Fix.** A founder is a witness if it still runs the life that founded the epoch, or if its hello says that this life ran on its file. That takes the last free bit of the hello's flags.

**Test.** `ThreeThatForgot.TheLastToHaveWhatTheyAcknowledgedTakesNoReplacedFounderForAWitness` failed before. `AMissedHealing.NorIfTheOthersHaveRestartedSince` is the honest case. It was not shown on the real programs.

**Cost.** A founder that runs 0.6.0 and has restarted is no witness. That matters only if the returning relay's disk hangs.
