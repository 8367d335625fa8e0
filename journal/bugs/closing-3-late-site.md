# A late site hid a loss, or made up one

**Found by** a model that tested from outside, as closing-3.

**How it showed.** 92,757 acknowledged bytes gave a sure 0; in another city one replaced machine had twelve sites named as lost.

**Cause.** One flag said whether the whole file had caught up. A new city now also [waits for every site](closing-1-new-relays-begin-anew.md).

**Fix.** See [One record of lost disks](ledger-2-one-record.md).

**Test.** `NewCity.WaitsForALateSiteAndTakesAMachineThatIsReplacedMeanwhileForNoLoss`.
