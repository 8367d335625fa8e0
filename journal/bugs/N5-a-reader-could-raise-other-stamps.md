# A reader's key could raise another machine's stamps

**Found by** a model that tested from outside. It is N5.

**How it showed.** By the design and a test: altered software with a reader's key could write any stamp, and so hide the loss of every disk from another machine.

**Cause.** Relays let a reader write any row that is a stamp, since no bill counts those.

**Fix.** The upper half of a reader's stamp's name is its own number, and relays refuse it any other.

**Test.** `Reader.RaisesNoStampButItsOwn`, which was the expected failure, and talks to real query servers.

**Cost.** A command of 0.6.0 with a reader's key leaves no stamp at upgraded relays, and says so. Machines that share one reader's key can still raise each other's stamps.

**The rest.** A name has room for 15 bits of the number, so readers whose numbers differed by a multiple of 32,768 shared their names, and half of all operators' names were some reader's.
An operator's name now never has the readers' bit, and `enrol` and `sign` refuse the second of such a pair. A pair that 0.6.0 enrolled stays until one is revoked.
A longer name lost on paper, because the rows of starts, which 0.6.0 writes too, have 32 bits for it.
`Reader.NoneMayRaiseAnOperatorsStamp` failed before, and `test_readers.py` has the refusals.
