# A paused close was trusted across the loss of every disk

**Found by** a model that tested from outside. It is plover-1, which came with the fix of ferret-1 and was never released.

**How it showed.** A close was paused after its first ballots, a bill was read, every disk was lost, and the close went on. A car's day was then a sure 2,109 bytes, where it had been 4,808.

**Cause.** The bill's machine trusted a statement by its ballot, before any entry had been read. We had guessed that the gap was too short to matter.
A closer also read the stamps only before the entries, so they did not speak for a loss in between.

**Fix.** Such a statement is trusted only if its closer found no start that the machine does not know. A closer reads the stamps before and after the entries, and keeps what both had, with the starts of either.

**Test.** `Stamps.ACloseThatIsPausedAtAnyStepAcrossTheLossOfEveryDiskLeavesNoSureBillThatIsLow` failed before.

**Cost.** A close reads each shard's stamps twice. Relays of 0.5.0 write no starts, so by the code this does not guard a ledger that only they hold.
