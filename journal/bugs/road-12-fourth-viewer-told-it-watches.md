# A fourth viewer was told that it was watching

**Found by** a model that tested from outside. It is road-12.

**How it showed.** Four cars that asked together were all welcomed, and one showed nothing for 2 s.

**Cause.** The loser of the race for the last place was dropped without a word.

**Fix.** It is told to join again, and is then refused with the reason.

**Cost.** None.

**Test.** `RadioRange.AFourthCarThatAsksTogetherWithThreeIsSoonToldThatThereIsNoRoom`.
