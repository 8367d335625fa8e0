# An SPS with no VUI made the player late

**Found by** a model that tested from outside. It is specs-5.

**How it showed.** With one frame left out every 5 s, the player showed 123 of 448 frames.

**Cause.** The output said that nothing is reordered only in an SPS that had that field. Without it, the decoder guessed, and held every picture back.

**Fix.** The restrictions are added, and a VUI if there is none.

**Test.** `Reordering.AnSpsWithNoRestrictionsIsMadeToSayThatThereIsNone`.

**Cost.** A few bytes in each key frame.
