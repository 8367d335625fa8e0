# An older folder still undid failure domains

**Found by** a model that tested from outside. It is marten-5, and the rest of changes-11.

**How it showed.** A backup that 0.6.0 had made was edited by hand, counted past the relays, and was applied with exit 0. By the code, any backup also won if `apply` heard only stale relays, which then passed its city on.

**Cause.** A history said nothing of its own first version, even if the relays had that version with other sites. And only the command compared histories.

**Fix.** The first version is compared too. An edit by hand now counts under the version at which it is signed, so that an honest one whose version a command then raises is not refused.
Each relay also compares a delivered city's history with the sites that it has in use, and refuses one that never had them.

**Test.** `KeyCommands.AHistoryThatBeginsAtTheRelaysVersionShowsThatTheyDiffer`, which was an expected failure, `KeyCommands.AFileWithoutAHistoryMayBeEditedBeforeACommandRaisesItsVersion` and
`test_one_that_hears_only_a_stale_relay_undoes_no_domain_at_the_others`. The tester's script holds in its first form.

**Cost.** The stale relay and the others then have different cities, and `status` exits 1, until the operator runs `apply --overwrite` in one of the folders.

**What is left.** A relay of 0.6.0 tells only a digest of its whole city, records and all, which cannot be compared with a layout. To refuse every change of sites while one runs would stop rotations during an upgrade.
A history of whole digests would be code for that release alone, and was not built. `KnownBugOfKeys.AFolderThatCountedPastRelaysOfTheLastReleaseIsSeenToBeOlder` shows it.
