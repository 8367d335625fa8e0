# An interrupted key command left the fleet's folder half changed

**Found by** a model that tested from outside, as keys-4.

**How it showed.** After Ctrl-C, `enrol` left about 300 cars with good key files that were in no list, so they were never renewed. An interrupted
`rotate relay --finish` left old keys in force, and drafts of secret keys stayed in the folder.

**Cause.** Each command wrote several files, one after the other.

**Fix.** A command writes all of its files into a hidden draft folder, and one rename decides the change. The files are then moved into place, by that
command or by the next. Every command also lists any key file that the list lacks, which mends folders that 0.4.0 left so, and replaces the special
case for a missing list.

**What lost, and wrong guesses.** Writing the list first cannot tell a missing key file from one that the operator has deleted, as the manual allows.
A rerun that skips what is done would need its own reasoning in each of seven commands.

**Cost.** One more rename for each file.

**Test.** `Interrupted.ACommandThatIsRunAgainLeavesTheFolderWhole` kills eight commands, or fills their disk, at every sync and rename. Seven fail
with the program of 0.4.0, and so does `Procedures.KeyFilesThatTheListLacksAreListedByTheNextCommand`. The finder's load script had no flaw in 315
interruptions.
