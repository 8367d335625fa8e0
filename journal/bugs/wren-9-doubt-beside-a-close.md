# `doubt` beside a running close left that day sure and short

**Found by** a model that tested from outside. It is wren-9, and 0.6.0 has it too.

**How it showed.** After a rollback, the timer closed a day while the office ran `doubt`. Six of 16 cars then had a sure 0 bytes for good.

**Cause.** `doubt` read the closed days before it wrote the loss, and the closer read the losses before that write. So neither marked the day.

**Fix.** Whoever writes a loss then reads the ballots again, and marks each day that was not closed before. A closer writes its ballot before it reads the losses, so one of the two sees the other.

**Test.** `Stamps.ADayThatIsClosedWhileALossIsBeingRecordedStaysInDoubt` and `Stamps.SoDoesOneThatIsClosedWhileAnOperatorsWordIs` failed before.

**Cost.** `doubt` reads each shard's ballots once more.
