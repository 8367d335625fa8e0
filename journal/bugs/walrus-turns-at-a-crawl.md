# A turn at a crawl left a wrong heading

**Found by** a model that tested from outside. It was a lead of walrus's, shown only on the class that takes fixes.

**How it showed.** After a turn at 0.3 m/s or less, 39 of 300 drives ended with a heading that was over 45 degrees wrong. With velocities that scatter by 0.25 m/s, so did 9 of 1,000 straight jams.

**Cause.** One threshold of speed told movement from noise. Under it a true turn was ignored, and over it noise steered the heading.

**Fix.** A heading steers only if it follows the one before as closely as a car can turn. At a crawl that [proved wrong](thistle-1-to-8-second-look-at-the-sink.md), and a mean velocity now decides there.

**Test.** `SlowTurns.OneAtACrawlLeavesNoWrongHeading`. It was not run on the real programs.

**Cost.** The noisy jams end with no heading in 313 drives, against 307.

**Left.** Two of the 1,000 noisy jams still end wrong (`KnownBugOfHeadings.VeryNoisyVelocitiesCanLeaveAWrongOneInAStraightJam`).
