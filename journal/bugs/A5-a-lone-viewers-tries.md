# A lone viewer's tries went unbilled

**Found by** an audit (A5), and by the fault search in seed 770000195.

**How it showed.** A viewer lost its sender, its relay and then its disk. Its tries at the dead relay, or at one that could not know it, were in no bill.

**Cause.** A try told of only one other leg, and that was nearly always the dead relay's. The last tries all went to its own relay. A viewer that left with no seat, or whose credit ended within 2 s, told nobody.

**Fix.** A try tells of two legs, those of which the fewest relays have been told. A try at its own relay is followed by one elsewhere within 0.9 s, where the credit allows. The last of any credit goes to another relay, also as a viewer leaves with no seat.

**Test.** `Tries.AtARelayThatNobodyCouldTellOfAStrangerAreBilledByTheOthers`, `Tries.OfALoneViewerAreBilledThoughItLosesItsDiskAmidItsSearch` and `SearchedBills.HaveTheTriesOfAViewerThatLeftWithNoSeat`.

**What is left.** A viewer whose sweeps have left it just enough credit to try its own relay until the lease ends tells no other until then. We built the variant that always tells. It used up the credit, and `Recovery.ABlindReceiverThatHasSpentItsCreditInAnOutageGetsAPathAgain` then had no path after 6 s, for outages of 8 and 10 s. So that case stays, in `KnownBugOfTries`, whose disk is now lost after 9 s in place of 4.5.

**Cost.** Two to six bytes more in a try. A viewer with almost no credit makes its last try 0.9 s later.

**A second attempt, which failed.** We ended the sweeps earlier, so that more credit would be left for telling. The scene is that of the expected failure, at 0.6, 0.8 and 1 Mbps, with the disk lost at 14 moments from 5 to 11.5 s.
The counts include a try of the last second, which the promise leaves aside. Both variants left more bills short, so neither was kept.

| sweeps end with this much of `kCreditKept` left | short bills of 42 | the worst |
| --- | --- | --- |
| a third, as kept | 6 | 78 bytes |
| half | 13 | 78 bytes |
| three quarters | 16 | 198 bytes |
