# A car that turned round with no fix was the car ahead

**Found by** a model that tested from outside, as pictures-1.

**How it showed.** It was shown facing us for 20 s of 20.

**Cause.** A heading outlived any gap in which the car had moved under 50 m.

**Fix.** After a gap of over 2.5 s, or a jump without a course, a heading is doubted until the car drives on that way, or clearly drives forward.

**What lost, and wrong guesses.** A steady given heading could end the doubt. But a receiver that repeats its last course looks just like a compass.

**Cost.** A car that loses its fixes at a light is not shown, and sees no car, until it moves off. A sender of 0.4.0 keeps the fault. All the changes
to the car ahead together were run on 19 older made-up drives with seeds 1001 to 1100, on which nothing was tuned: 38 of 11,500 runs showed a wrong
sequence or a blank, against 36 at 6900bc2.

**Test.** `OwnFixes.AfterAGapNoHeadingIsBelievedUntilTheCarDrivesOn`.
