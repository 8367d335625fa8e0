# An older folder still undid failure domains

**Found by** a model that tested from outside. It is marten-5, and the rest of changes-11.

**How it showed.** A backup that 0.6.0 had made was edited by hand, counted past the relays, and was applied with exit 0. By the code, any backup also won if `apply` heard only stale relays, which then passed its city on.

**Cause.** A history said nothing of its own first version, even if the relays had that version with other sites. And only the command compared histories.

**Fix.** The first version is compared too. An edit by hand now counts under the version at which it is signed, so that an honest one whose version a command then raises is not refused.
Each relay also compares a delivered city's history with the sites that it has in use, and refuses one that never had them.

**Test.** `KeyCommands.AHistoryThatBeginsAtTheRelaysVersionShowsThatTheyDiffer`, which was an expected failure, `KeyCommands.AFileWithoutAHistoryMayBeEditedBeforeACommandRaisesItsVersion` and
`test_one_that_hears_only_a_stale_relay_undoes_no_domain_at_the_others`. The tester's script holds in its first form.

**Cost.** The stale relay and the others then have different cities, and `status` exits 1, until the operator runs `apply --overwrite` in one of the folders.

**The rest.** A relay of 0.6.0 tells only a digest of its whole city, and a file that 0.6.0 signed has no history. `apply` took either silence for consent. On real relays it exited 0 in both cases, and now exits 2.
It must now be shown that the folder comes from the relays' newest city. The history shows that by its layouts, or by the digests of its last 16 files. So does a city that has the folder's own sites,
which is seen by giving the folder's city the relay's version and records. The tests are `Lineage.*`, of which `AFolderThatCountedPastRelaysOfTheLastReleaseIsSeenToBeOlder` was an expected failure.

To refuse every change of sites while a relay of 0.6.0 runs would have stopped rotations during an upgrade. With the digests, a relay's rotation, the fleet's, and a retirement were all applied to three such relays.
The only folder needs `--overwrite` once if 0.6.0 signed a change of sites and did not apply it, or if its file of 0.6.0 is edited by hand before any relay is upgraded.
That refusal was [too wide in three ways, and too narrow in one](ibis-only-folder-refused.md).

**What is left.** A relay of 0.6.0 takes an older folder's city from a stale peer, and only its own code could refuse it. `KnownBugOfLineage.AFolderThatAStaleRelayHasTakenIsSeenToBeOlderThanARelayOfTheLastRelease` shows that the next `apply` cannot tell.
