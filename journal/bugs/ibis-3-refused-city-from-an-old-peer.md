# A relay refused the city of a peer of 0.6.0, and took the rest

**Found by** a model that tested from outside. It is ibis-3, the rest of [an earlier bug](refused-city-brought-its-settings.md).

**How it showed.** A backup was applied while only a stale relay of 0.6.0 ran. Both upgraded relays refused its city, and then took `repair = false` and a key that no relay had.

**Cause.** Only the giver compared sites.

**Fix.** Once a giver has offered a newer city, the taker tells it that it is busy for all other parts. That ends when the taker has that version, or has refused the city for another reason than its history.
To begin only at the refusal would leave a gap, since a giver's other threads are told that the city is on its way, and go on to the settings.

**Test.** `Lineage.ARelayTakesNothingElseFromAPeerWhoseCityIsAnOlderFolders` failed before the fix, as did the tester's script.

**Cost.** Settings may come one retry later, which is 300 ms, if they are applied with a city. A peer of 0.6.0 whose city is not newer offers none, so its other parts are still judged only by their versions.
