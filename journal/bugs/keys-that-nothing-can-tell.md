# Three faults of keys that no member can tell from honest use

**Found by** models that tested from outside or read the code. They are the rests of suspects-9, suspects-6 and changes-11. None is fixed.

**Keys that only a lost folder signed.** The backup signs one request for car 9, revokes the car, and is shown a second request that was made before the revocation. If the lost folder had signed that one, it must be refused.
If it is from the car's new computer, it must be signed, and `sign` itself advises that order. The folder, the relays and the request are the same in both, so even a date in the request would not help.
`KnownBugOfKeys.RevokedKeysThatOnlyALostFolderSignedAreNotSignedAgain` and `KeyCommands.ANewComputersKeysAreSignedThoughTheyWereMadeBeforeTheOldOnesWereRevoked` are the two.

**An old key file that has lost both marks.** Its files are those of a member of a fleet that has never signed its city, which must start. The credential has no room for a mark that 0.6.0 would pass over, and
[adding the line at a renewal](signed-city-note-lost.md) was tried. `KnownBugOfSignedCities.AMemberWithAnOldKeyFileThatLosesItsOnlyMarkTakesNoUnsignedFile` shows it.

**A car that is ahead of a fleet that was put back.** The relays offer it the very slip that a stale or stolen relay would, and to take that would bring a replaced key back. Nothing new has been signed, so no date can help.
`KnownBugOfKeys.ACarGoesBackToASiteOfAFleetThatWasPutBack` shows it. The remedy is a city file whose version is raised past the car's.
