# Blind receivers of a thin stream ran out of credit with no fault

**Found by** a model that tested from outside. It is road-4.

**How it showed.** At 0.7 Mbps with a floor of 25%, they fell silent 4.4 s into a blackout.

**Cause.** Feedback had to leave more credit than they held, and only feedback reports what is spent.

**Fix.** A probe that follows one without feedback carries it whatever is left.

**What lost, and wrong guesses.** Our first test killed the relay at one moment only, and passed.

**Cost.** None that we know of.

**Test.** `Recovery.BlindReceiversOfAThinStreamWithALowFloorKeepTheirCredit`.
