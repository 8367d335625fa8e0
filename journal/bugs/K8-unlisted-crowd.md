# A crowd that is not listed fails over late

**Found by** a model, while it [measured a relay's capacity](../relay-capacity.md). It is part of K8.

**How it showed.** When 10,000 cars that are missing from `credentials.csv` came to one relay on a slow core, a fifth were not in after 2 s. Listed cars took 0.54 s. Other runs took 1.7 to 2.2 s.

**Cause.** Each stranger takes public-key work, which the relay does on its one core, between repairs. Attaches that find 2,048 waiting, or wait for 250 ms, are dropped and must be sent again.

**Fix.** None was tried. A longer queue would not make the work quicker, so a fix needs more cores for it, or a quicker check of signatures.

**Test.** `KnownBugOfStrangers.ACrowdThatIsNotListedIsLetInWithoutASecondTry` is expected to fail. It shows the dropped attaches, and not the time, which depends on the processor.
