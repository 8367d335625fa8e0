# Far cars were blurred for 12 s after a change of pitch

**Found by** a model that tested from outside, as pictures-15.

**How it showed.** Cars kept half their contrast in about 40% of sightings.

**Cause.** The band moved only once a tenth of the last 1,800 finds lay outside it.

**Fix.** It also takes in the last 30 sure finds, less two on each side. We looked at the picture 5 s into the hill: the far road is inside the band.

**Cost.** A hairpin now widens the band for 3 s. Its mean height was unchanged on three real clips, and went from 313 to 327 rows on a fourth. A hill
with no lines to follow is still missed.

**Test.** `HorizonFinder.ASteepHillWidensItWithinASecondAndAHairpinLeavesNoMark`.
