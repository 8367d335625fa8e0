# Downlinks to a restarting car went unbilled

**Found by** a model that tested from outside. It is suspects-21.

**How it showed.** The only relay could save nothing, and was killed 3 s after the sender. The sure bill lacked 512 to 640 bytes of that car's downlinks.

**Cause.** Replies tell a car the count of their own session. What went to a run that had died was known only to the relay.

**Fix.** While its ledger lags, a relay shares each account's count of downlinks among its workers. Replies to a later run of that car say so. The car asks and pays for the counts, and keeps and reports them as copies, which merge with the relay's own.

**Wrong guess.** At first every car asked four times in each session whose relay lagged. That charged about 200 bytes to cars with no earlier run, and seed 183 of the search then starved a stream of 0.5 Mbps of rescues. Its scenario does so in 1 of 40 seeds with these changes or without. Now a car asks only for what is there.

**Test.** `Downlinks.ToARestartingCarAreBilledThoughTheirRelayCanSaveNothingAndDies`. The case on the real programs is exact, and its control holds.

**What is left.** If the car stays off, or returns only in a stream without repairs, the relay still has the only count. No car read those downlinks, and their sender never reached a disk.
In the expected failure 714 bytes are missing, and 566 of them went in the 0.23 s after the car died. So a relay cannot mend this by sending nothing to a silent car. It would have to leave signed counts with the stream's other cars, which takes a new message and was not built.

**Cost.** About 50 bytes for each of three questions after a restart, only while a ledger lags.
