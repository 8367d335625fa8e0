# Two slow clocks hid a loss

**Found by** a model that tested from outside, as desk-9. It also pointed to the undated close.

**How it showed.** Two new machines started three days slow. The loss was dated three days back for good, and today's bill was sure and 0.

**Cause.** The date was the second earliest of the homes' times. Apart from that, a day that was closed while a loss had no date was stamped 2099, so every later loss
put it in doubt.

**Fix.** The date is the time by which a majority of the homes had learnt of the loss. `close` refuses until each loss has one.

**What lost.** On paper, the latest time lets one fast clock, or a home that returns after a month, put all bills until then in doubt. Dating a loss anew when a clock
is set right would let its date rise, and a day that was closed in between would then pass for one closed before it.

**Cost.** With only three of five homes running, one fast clock among them stretches the doubt until another home is back.

**Test.** `LossDates.TwoWrongClocksOfFiveNeitherHideALossNorStretchIt` and `Restoring.NothingIsClosedUntilALossHasADate`.

**What is left.** A majority of slow clocks still dates a loss too early. `KnownBug.ALossIsDatedByAMajorityOfSlowClocks` shows it.
