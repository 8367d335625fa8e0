# Viewers of a slow stream never handed in a dead car's counts

**Found by** a model that tested from outside. It is heron-6.

**How it showed.** About 6,200 bytes of a car that had died with its disk were still unbilled after 92 s, though its viewers had them and a working path.

**Cause.** Handing a deposit in had to leave 500 bytes of credit, and such a viewer is never lent enough for both.

**Fix.** After 2 s of waiting for that reserve, the deposit goes without it.

**Test.** `Spares.AViewerOfASlowStreamHandsADepositInToo`.

**Cost.** Such a viewer has little credit for a search until its sender's next notice. A deposit that costs more than all of its credit still waits for a faster stream.
