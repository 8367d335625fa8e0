# In a jam, a car in the next lane stayed the car ahead

**Found by** a model that tested from outside, as pictures-11.

**How it showed.** It was still shown 72 m after its move.

**Cause.** Under 2 m/s a verdict on a lane was never revised.

**Fix.** At a crawl the judge gets a sample for each 4 m that we move. See [the entry on turns in a gap](pictures-1-turn-in-a-gap.md).

**Cost.** None that we know.

**Test.** `Road.ACarThatChangesLaneInAJamIsDropped`: 592 of 600 runs failed before, and 4 do now.
