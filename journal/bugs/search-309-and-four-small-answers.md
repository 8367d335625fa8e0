# Seed 309, and four small answers that were wrong or late

**Seed 309 of the search leaves 3,476 bytes unbilled, and no design could bill them.** They are a sender's attaches from 4.3 to 6.1 s. All three relays in its reach were dead from 3.6 to 8.8 s, and the radio carried nothing from 3.6 to 7.7 s.
At 7.1 s the car was killed, and its disk went back to 3.7 s. So no count of them survives anywhere. That is the [requirement](../../docs/requirements.md#bills) which `KnownBug.TriesAtDeadRelaysGoUnbilledIfNoCarHearsTheirCarAndItLosesItsDisk` pins.
Neither the product nor the checker changed.

**A copy's window stayed at its least on a route that had become longer,** because the least round trip never aged. A delay that outlasts 24 answers at the least window is no queue of ours, so it is now taken for the route's.
Forgetting the least after some seconds would have let a queue of our own raise it again and again. The test is `CopyWindow.GrowsAgainOnARouteThatHasBecomeLonger`.
We had suspected this when relays were once still catching up 6 s after a check's last fault. But only replies of several datagrams shrink the window that far, and that check's ledger is small, so that is still unexplained.

**A command waited 60 s for a home whose address had moved.** Its connection had died without a reset, while new ones reached the standby. TCP's keepalive now asks each second, and the standby resets it.
The test is `Service.AQuestionIsNotWaitedForOnceAStandbyHasItsRelaysAddress`.

**`ledger --video` left out skipped pictures,** so a stream at half rate missed nothing. Each of its frames already says that it is at half rate, and a viewer now counts one skipped picture for each.
In 20 s of a jam the ledger has 14,272 frames due and the meter 14,554, and the checker now compares them with those pictures included. What an encoder skips to keep a thin stream's rate is still in no count, since no viewer is told.

**`month.bytes` was low after a lost disk.** With no limit set, relays do not sum the month, and doing so for a figure in a status would cost each a tenth of a core. The status now has `whole`, which is true only
if the car has counted since the month began, or a relay has told it the ledger's total. A disk that is put back within the month still looks whole.
