# An older copy of the city file let a revoked operator back in

**Found by** a model that tested from outside, as keys-9.

**How it showed.** An older copy, with its `version` raised, was reloaded, and the revoked operator read the bill again.

**Cause.** The relay's core kept the longer chain, but its query server took the file's own. A restart forgot the longer chain altogether.

**Fix.** A relay refuses to reload a file whose chain does not begin with the one in use. It keeps the city in use as `city-in-use.toml` in its data
folder, and a start with an older file keeps that chain. The copy is a whole city file, so that an operator who has overwritten every other copy can
start again from it.

**What lost, and wrong guesses.** Refusing to start with an older file would turn a slip into an outage. Merging two chains that have forked is
impossible, because cars know a chain only by its length.

**Cost.** One small file, which is written at each start and reload once the chain has a record. A relay that loses its disk and is given an older
file at the same time still forgets.

**Test.** `test_an_older_copy_of_the_city_file_undoes_no_revocation` in `test_reloads`, which fails with the program of 0.4.0.
