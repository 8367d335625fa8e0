# A receiver reported its lost uplinks too late after an outage

**Found by** the checker, once it had lost [an allowance](J55-last-allowances.md), as J47. Seed 93000042 of the fault search is the same bug.

**How it showed.** A relay came back after 4 s, and a second later a receiver went back to an older disk. Its 632 bytes of lost tries were never billed.

**Cause.** Tries carry no report, and the first probe after a search is a whole round away. In that seed a report had been lost, and a handoff then put off its repeat.

**Fix.** When an answer ends a search or moves the receiver, it reports at once, if its last report is unacknowledged or two gaps old. With outages of seven lengths and
eight seeds each, 19 of 56 runs were short before, and none is now.

**Cost.** About 100 bytes for each such recovery, and only while half of the credit is left.

**What lost, and wrong guesses.** Putting the count in each try at a long silent relay also passed, but it spent the credit sooner. A blind receiver then found no path
after an outage of 8 s, and a search for a sender that had gone could not pay for its last report.

**Test.** `LostUplinks.AreBilledThoughTheirCarForgetsThemASecondAfterItsRelayIsBack`.
