# Two `keygen` at once, and many reloads before a stop

**Found by** a model that tested from outside, as keys-11.

**How it showed.** Two `keygen` for one file both exited 0 with different keys. After 200 SIGHUPs a relay took up to 9.8 s to stop. A key command
aborted when it could not write a warning.

**Cause.** `keygen` looked for the file and then wrote it. Each signal queued a whole read. The exception of a failed print was not caught.

**Fix.** `keygen` locks the file's folder. Signals that come during a reload ask for one more in all. A failed print ends the command with exit code
2. The other two parts of this find, `cars_max` and gpsd, have their own entries.

**What lost, and wrong guesses.** The first test of the reloads passed on the old program too, because it stopped the relay before the queue had run.
The test now holds a reload open on a named pipe, and counts 21 reloads for the old program and 2 for the new.

**Cost.** None.

**Test.** `Procedures.TwoKeygensAtOnceAskForTheSameKeys`, `TypedValues.AMessageThatCannotBeWrittenAbortsNothing`, and
`test_signals_that_come_during_a_reload_ask_for_one_more` in `test_reloads`. All fail with the program of 0.4.0.
