# An older folder undid changes by counting past the relays

**Found by** a model that tested from outside. It is changes-11.

**How it showed.** Two revocations in a backup raised its version, and a plain `apply` removed every failure domain with exit 0.

**Cause.** Only version numbers were compared.

**Fix.** The city file lists its layouts by version, and `apply` refuses unless each relay's layout is the one that the file had at that version. It waits for half of the relays before it judges. [The options](../what-an-edition-follows.md) has those that lost.

**Test.** `test_one_that_has_counted_past_the_relays_undoes_no_domain`, `KeyCommands.ACityKnowsWhichLayoutsItHasHad` and `Survey.WaitsForAsManyRelaysAsAreWanted`.

**Cost.** With over half of the relays silent, a revocation waits up to 3 s. Relays of 0.6.0, and versions from before the file's history began, are still judged by number.
