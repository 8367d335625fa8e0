# After a failed sync and a restart, a power cut lost acknowledged entries

**Found by** a model that tested from outside. It is specs-1.

**How it showed.** Three relays' syncs failed on a full thin pool. They were restarted once it had room, and saved for a while. A power cut then took a sure bill from 416,961 bytes to a sure 98,975.

**Cause.** Linux marks a page clean when its write fails, and keeps the new bytes in its cache. The restarted SQLite read the failed commit from there, and added to the log after it.
No later sync wrote those pages, so on the disk the log had a hole, at which recovery stops.

The finder's lead on checkpoints was a second bug of the kind, which the emulated disk showed. A checkpoint that a reader holds back writes pages without a sync, and counts them as done.
If the next sync fails, the one after it succeeds without them, and the log that had them is reused.

**Fix.** A file is never opened for writing before all of its log has been written again and synced (`rewrite_log`). A failed sync closes the file without a checkpoint, so the next batch
opens it in that way, and SQLite then takes no page for checkpointed. [The decision](../failed-syncs.md) has the options.

The other places that sync:

- A car's file of revocations had the same mistake. What a run reads from it is now written again before the state file drops its copy.
- A car did not sync the name of a `data` folder that it made, and a relay skipped that at its second try. Both use `make_lasting_folder`. No test shows those two.
- A car's state, deliveries, backups and archives are written to a new file, which is deleted if its sync fails. The driver's record cuts a failed write off. These were read, and not changed.

**Test.** `FailedSync.*`, on an emulated disk that now has this fault, and `StateFile.RecordsThatAnEarlierRunLeftUnsyncedAreWrittenAgain`. They failed before the fix, but for `NoQueryIsGivenWhatItLeft`, which came later and guards the fix itself. The finder's case and its control hold.

**Cost.** A start after a crash writes the log once more, which is usually up to 16 MB. While syncs fail, each batch tries that again, and the relay answers no queries.
