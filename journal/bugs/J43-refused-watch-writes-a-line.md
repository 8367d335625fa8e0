# A refused watch wrote "nothing has been shown yet"

**Found by** the design review of 0.4.0. It is J43.

**How it showed.** By reading: the record could say so for up to 1 s while video was shown.

**Cause.** The witness wrote that line as it was made, before the watch was accepted.

**Fix.** A view writes it when its watch begins. A viewer whose name is also an output's gets another.

**Cost.** None.

**Test.** None of its own. `DriverRecord.ACarThatDoesNotStartTouchesNothing` is the nearest.
