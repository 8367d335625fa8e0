# A receiver that was deaf but heard was summoned only by radio

**Found by** a model that tested from outside. It is pace-4.

**How it showed.** A receiver heard nothing on the radio, while its sender still heard it. A relay that lagged toward it was never left.

**Cause.** The sender took a receiver to be blind only if it did not hear that receiver, and only blind ones are told of other relays over cellular.

**Fix.** One whose feedback reports over 90% loss is blind too. The tester's script now moves in 1.2 s.

**Test.** `Recovery.AReceiverThatHearsNothingButIsHeardFollowsItsStream`.
