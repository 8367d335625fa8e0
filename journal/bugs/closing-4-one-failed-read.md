# One failed read threw a car's counts away

**Found by** a model that tested from outside (closing-4).

**How it showed.** One `EIO` at start left a sure bill 6.8% short for good.

**Cause.** A file that could not be read was set aside as damaged, and never read again.

**Fix.** It is read three times. If that fails it is kept under another name, tried at every save and start, and merged into the running car once it
can be read. It is deleted only after a state with its entries has been saved. No save replaces a file that was neither read nor moved. A sound
`state.damaged` that 0.4.0 left is taken in too.

**Cost.** None. The format is unchanged.

**Test.** `StateFile.KeepsAFileThatCannotBeReadAndTakesItInOnceItCan`, and the test after it.
