# `apply` refused the only folder, and a new relay vouched for an older one

**Found by** a model that tested from outside. They are ibis-1, 2, 4 and 5. All but ibis-2 came with [the fix of marten-5](marten-5-older-folder-unseen.md).

| bug | how it showed | cause | fix | test in `Lineage` |
| --- | --- | --- | --- | --- |
| ibis-5 | Every relay's disk was lost or put back, and the `apply` that the manual orders exited 2. | The history began after the relays' version. | The folder keeps the city that it last applied, in `applied-city-file`. Relays behind that one are stale. | `RelaysThatWentBackToBeforeTheLastApplyAreFollowed` |
| ibis-1 | Relays of 0.6.0 had taken a revocation alone, and a change of sites then exited 2. | Their city's digest was no file's. | The digest of the delivery that brought the city counts too. | `ARelayThatHasTakenRevocationsAloneIsFollowed` |
| ibis-1 | So did one among 16 commands. | The history had dropped the relays' file. | It never drops its first file, and the last applied one counts too. | `AnyNumberOfCommandsMayComeBetweenTwoApplies` |
| ibis-4 | A fleet's first `sign-city` came with an edit, and `apply` exited 2. | No signature was left to go by. | An unsigned city in use shows that no folder has been applied there. | `AFleetThatHasNeverSignedMayEditItsFileFirst` |
| ibis-2 | A backup added a site, whose relay started with its file. `apply` exited 0 and undid a failure domain. | Only the highest version had to be followed. | Only a delivered city shows that other relays are stale. | `ARelayThatWasHandedAnOlderFoldersFileDoesNotVouchForIt` |

Each test failed before its fix.

**Options that lost.** To pass any version from before the history would have brought back marten-5, which is a wrong answer. To trust `applied-city-file` alone would pass a backup that is
copied over the newer folder, so the history must show that it comes from that file (`ABackupOfTheCityFileGainsNothingByALaterApplyInItsFolder`).

**Cost.** An `apply` with a new city writes one more file before it delivers. In a fleet that has never signed, a backup that has counted past the relays passes, as it does when it is copied to them.

**What is left.** Until this release has applied the folder once, relays that went back to before its history look like those of a newer folder, and `--overwrite` is needed.
The folder and the relays are then those of marten-5, so no fix exists. `KnownBugOfLineage.RelaysThatWentBackBeforeThisReleaseAppliedAnythingAreFollowed` shows it.
