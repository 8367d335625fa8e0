# Disks that were put back by several lives escaped a late witness

**Found by** a model that tested from outside, as folio-2. It was left by [our own fix](J1-restart-before-the-witness.md).

**How it showed.** Four of five disks were put back to before a restart, while the fifth relay was down. They were restarted in turn before it returned, and the bill was sure and low.

**Cause.** Such a disk counts its lives again. The witness's stamp then lay between two later lives, whose start had been dropped, since nothing rested on it.

**Fix.** A start is kept while an earlier one is. A stamp that shows any of them to be false puts the earlier ones in doubt too.

**Cost.** Every restart while such a witness is away takes one of the 32 places.

**Test.** `LateWitnesses.FindOutDisksThatWerePutBackSeveralLivesAndHaveRestartedInTurn`, seen to fail without the fix. The tester's script holds.
