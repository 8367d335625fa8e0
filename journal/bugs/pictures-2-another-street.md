# A car in another street came back as the car ahead

**Found by** a model that tested from outside, as pictures-2.

**How it showed.** It was shown unwarned, 88 m to the side.

**Cause.** Only its present heading was compared with ours.

**Fix.** The widest turn of its trail between us and it counts instead. See [the entry on turns in a gap](pictures-1-turn-in-a-gap.md) for the
measurements.

**Cost.** A car that has swerved by over 45° stays under the warning until we have passed that place. A slip road under 45° is still a bend until we
pass the fork.

**Test.** `Road.ALeaderThatComesOutInAStreetBesideOursIsNotShownAgain`, which failed in 563 of 600 runs before.
