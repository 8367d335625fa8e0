# Two slow clocks hid a loss

**Status.** Replaced by [losses without clocks](../losses-without-clocks.md).

**Found by** a model that tested from outside, as desk-9. It also pointed to the undated close.

**How it showed.** Two new machines started three days slow. The loss was dated three days back for good, and today's bill was sure and 0.

**Cause.** The date was the second earliest of the homes' times. Apart from that, a day that was closed while a loss had no date was stamped 2099, so every later loss
put it in doubt.

**Fix.** The date is the time by which a majority of the homes had learnt of the loss. `close` refuses until each loss has one.

**What lost.** On paper, the latest time lets one fast clock, or a home that returns after a month, put all bills until then in doubt. Dating a loss anew when a clock
is set right would let its date rise, and a day that was closed in between would then pass for one closed before it.

**Cost.** With only three of five homes running, one fast clock among them stretches the doubt until another home is back.

**Test.** `LossDates.TwoWrongClocksOfFiveNeitherHideALossNorStretchIt` and `Restoring.NothingIsClosedUntilALossHasADate`.

## A majority of slow clocks

**Fix.** Each sighting of a disk now has that site's time, and is stored and passed on as before. The home that records a loss writes with it the time that a majority had
reached while their disks were whole. The loss reaches at least that far, whatever its date.

**What lost,** on paper. A surviving home's highest time would stretch the doubt after a long absence, and one wrong car could raise it for good. A row that survivors add
later would leave bills sure for up to 10 s.

**Cost.** Four bytes for each sighting, on disk and in a catch-up's first reply.

**Test.** `LossDates.ALossReachesTheDayOnWhichItsDisksWereLastSeenHoweverSlowTheClocksAreSince`, seen to fail without the fix, and
`LossDates.ClocksThatWereFastAndHaveBeenSetRightStretchNoLoss`. On five real relays the old bill was sure after 75 s, and the new one was not.

## Disks that worked on unheard

**Fix.** A home adds to each other home's last reading the time that has passed since, by its own monotonic clock. It gives the time that a majority has so reached with each catch-up, and a loss
reaches that far too. No clock that is stepped later has a say in it.

**Cost.** Four bytes in a catch-up's first reply. If a majority of the clocks were fast when a survivor was cut off, a loss before it hears them again reaches as far as they would.

**Test.** `LossDates.ALossReachesADayThatBeganAfterItsDisksWereLastHeard`, seen to fail without the fix. It was not tried on real processes.

## Survivors that had restarted

Nothing then measures the time since. We first held that this had no fix, because three slow clocks look just like two fast ones. [The survivors' clocks now count](folio-4-lost-disks-of-0.4.0.md),
since a doubt that a fast clock raises can be ended and a low bill cannot.
