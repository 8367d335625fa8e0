# An older list displaced the keys of a site that was added twice

**Found by** a model that tested from outside, as slate-3. Release 0.4.0 has it, and our mend of [flint-8](flint-8-second-addition-made-a-record.md) had brought it back.

**How it showed.** A `site add` was undone and made again, and the `credentials.csv` of the first try was copied back. `renew` then renewed the dropped key, and the relay expired.

**Cause.** The keys of both tries have one serial. The later line won such a tie, and the list is read after `known-keys.csv`.

**Fix.** When the folder is read, a relay's key that the city file names does not give way to another key of the same serial. A higher serial for the second try would
also settle it, but that is flint-8.

**Cost.** None. The rule needs the right key in one of the two lists, so it does not help if both are put back without the city file that was backed up with them.

**Test.** `Procedures.AListFromASitesDroppedAdditionDoesNotDisplaceItsKeys` failed before.
