# A stopping relay never finished handing over

**Found by** a model that tested from outside. It is crowd-10.

**How it showed.** With a new stream each second it ran into its limit, and exited after more than 5 s.

**Cause.** A stream with no relay took the first that answered, even if that said that it was unfit.

**Fix.** An unfit relay wins only if no other answers within 240 ms. The hand-over ends after 4.5 s.

**Cost.** A new stream's path comes 240 ms later if its only relay is stopping.

**Test.** `Recovery.ANewStreamPassesOverARelayThatIsStopping`.
