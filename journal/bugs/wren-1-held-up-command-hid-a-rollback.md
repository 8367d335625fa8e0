# A command that was held up across a rollback erased the evidence of it

**Found by** a model that tested from outside. It is wren-1, and 0.6.0 has it too.

**How it showed.** A backup was paused, a bill was read, every disk went back, and the backup went on. The next bill was a sure 4,117 bytes, where the last had 23,007.

**Cause.** The backup went by the stamps that it had read at its start. It wrote the very count that the rollback had lost, and saved the rollback's start as one that was known.

**Fix.** A command reads the file again before its last look. If another command has saved by the time that it saves, and the two have seen different starts, it holds each one's starts against the other's stamps.
If one lacked a stamp, it saves that shard as in doubt, and fails. That covers a command that is held up between its stamp and its save too.

**Test.** `test_a_backup_that_is_held_up_across_a_rollback_hides_no_missing_stamp`, and `Stamps.TwoBillsThatOverlapHideNoRollbackAndMakeUpNone` for the comparison.

**Cost.** The file is read twice more. In the rare comparison, the relays are asked while the folder is locked.

| option | why it lost, on paper |
| --- | --- |
| Doubt whenever two commands wrote one count and saw different starts | Two bills across a plain power cut would leave a false doubt. |
| Look again until the file stays the same | A machine that reads bills all the time might never finish one. |
| A stamp of another name for each command that runs at once | It would cover lone relays too, but needs a lock file, and every later bill would read all those names. |

**What is left.** A lone relay writes no starts, and nor do relays of 0.5.0. A command that is held up between its last look and its write still restores the lost count there.
`KnownBugOfLoneRelays.ABillThatIsHeldUpAsItStampsHidesNoRollback` shows it.
