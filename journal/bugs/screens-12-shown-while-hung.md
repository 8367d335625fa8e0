# The film said SHOWN while the car hung

**Found by** a model that tested from outside. It is screens-12.

**How it showed.** In 12 of 12 stalls of 0.9 s, the film claimed video where the display was blank.

**Cause.** The record dated events when the car got round to writing them.

**Fix.** A picture is dated by its receipt, and a loss by when the last picture ran out.

**Test.** `View.ALossIsDatedWhenTheDisplayBlankedAndNotWhenTheCarWoke`.

**Cost.** None. Records of earlier releases stay as they were written.
