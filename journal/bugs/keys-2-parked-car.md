# A rotation of the fleet's key shut a parked car out for good

**Found by** a model that tested from outside, as keys-2.

**How it showed.** The car had `credentials.csv`, as the manual and its own message asked, and still showed nothing. `expiring` left such a car out.

**Cause.** Its renewal was signed by a key that its old city file did not know, so it was dropped in silence.

**Fix.** After a rotation the list, and the answer of `sign --out`, carry the records that lead to the newest key, in a column that 0.4.0 ignores.
Cars and operators apply them before they choose a credential. If a list without them has the car's keys under an unknown issuer, the message asks for
the city file. The list also keeps when each member's last credential under the old key expires, so `expiring` lists a car that still holds it as
needing the `file`.

**What lost, and wrong guesses.** Applying the records that the car learns by radio would not start a car that has expired too, since that car never
listens. Rows of their own for the records would be counted as members by scripts.

**Cost.** The list grows by the chain, at most 256 bytes a record. While a second rotation is under way, `expiring` cannot tell a car that also missed
the first, until that one is finished.

**Test.** `Procedures.ACarThatIsParkedThroughARotationNeedsOnlyTheList`, which fails with the program of 0.4.0,
`Procedures.AListWithoutTheNewKeyAsksForTheCityFile`, and `Standings.ACarThatMissedARotationOfTheFleetsKeyIsListedWhateverItsDate`.
