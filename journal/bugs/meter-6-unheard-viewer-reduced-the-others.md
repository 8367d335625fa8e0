# A viewer that was heard only over cellular kept the others' pictures reduced

**Found by** a model that tested from outside, as meter-6.

**How it showed.** The radio was cut from one of two viewers to the sender. The other's picture was then reduced for 16 to 36 s at a stretch.

**Cause.** Its acknowledgements came once a round, so frames referred up to 22 back, and were too dear. It caught up at each round, so [the rule for a late one](meter-1-late-feedback.md) began again each time.

**Fix.** The time for which a receiver is behind now adds up, until it has kept up for a whole second. Once that is 400 ms, every frame that heeds it counts as built for it. On a shared channel, where
acknowledgements are rarer, it may be further behind. The key frame that a wholly silent receiver gets each second goes through the same ration.
The tester's highway case now has 4.4 s at a stretch, and 12.6 s of 40.

**Cost.** Beyond the ration, frames refer to ones that such a viewer has not acknowledged. One that it loses then spoils about a second.

**Test.** `References.TheLimitsHoldBesideAReceiverThatIsHeardOnlyOverCellularOrNotAtAll` failed before.
