# A paused close was trusted across the loss of every disk

**Found by** a model that tested from outside. It is plover-1, which came with the fix of ferret-1 and was never released.

**How it showed.** A close was paused after its first ballots, a bill was read, every disk was lost, and the close went on. A car's day was then a sure 2,109 bytes, where it had been 4,808.

**Cause.** The bill's machine trusted a statement by its ballot, before any entry had been read. We had guessed that the gap was too short to matter.
A closer also read the stamps only before the entries, so they did not speak for a loss in between.

**Fix.** Such a statement is trusted only if its closer found no start that the machine does not know. A closer reads the stamps before and after the entries, and keeps what both had, with the starts of either.

**Test.** `Stamps.ACloseThatIsPausedAtAnyStepAcrossTheLossOfEveryDiskLeavesNoSureBillThatIsLow` failed before.

**Cost.** A close reads each shard's stamps twice.

**The rest.** Relays of 0.5.0 write no starts, so that did not guard a ledger that only they hold. On three of them, a car's day was a sure 0 bytes where it had been 33,446, and 19,235 in a second run.

- A closer now begins again under a new ballot, unless some home has answered in one life both before the ballot and after the entries were read. Such a home is a witness of any loss in between.
- A closer of an earlier release cannot do that, and its statement has only what a later backup finds. A backup now adds a start that no machine knows, so that such a statement is never trusted by its ballot alone.

Both tests of `APausedCloseOnTheOldestRelays` failed before. The cost is a second try at a shard, about a second later, if all the homes that a closer asks restart or change during the first.
We also thought of trusting only a closer that had found some start. That lost on paper, since one upgraded relay's old start would pass for the word of the others.
