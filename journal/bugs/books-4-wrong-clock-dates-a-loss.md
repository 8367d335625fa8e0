# One wrong clock dated a loss

**Found by** a model that tested from outside, as books-4.

**How it showed.** Three days behind, today's bill was sure and low. Ahead, later days were unsure. Our own fix had brought this in.

**Cause.** A relay that has just started has only its own clock.

**Fix.** Each home notes its time, and the second earliest is the date. That can only fall, so no statement made after the loss ever seems older than
it. [It now takes a majority](desk-9-two-slow-clocks.md).

**Cost.** Until two homes have dated a loss, which takes under a minute, it touches every day.

**Test.** `Restoring.OneWrongClockNeitherHidesALossNorStretchesIt`.
