# One flickering lamp, or a train, made a busy junction frozen

**Found by** a model that tested from outside, as pane-1. Our mend of [link-8](link-8-a-line-of-print.md) had made it far worse.

**How it showed.** A car stood, traffic crossed before it, and an LED lamp of 12 pixels flickered at the traffic's height. Passed-through video ended for as long as that lasted. A passing train did the same by itself.

**Cause.** One cell that turned often was taken for print, and seven rows of the whole width were left out with it.

**Fix.** Lines and boxes are gone. Cells side by side that turn often are a run, which is left out with its own length to each side, and the rows above and below. So a lamp hides little more than itself. The 12
busiest runs of up to 16 cells count, wherever they are, which also mends [pane-2](pane-2-slow-counters.md) and the two lines of [glass-4](glass-4-raw-camera-with-a-counter.md). If over 100 cells are
about as busy as the busiest, that is no print, and nothing is left out. The tester's scripts for the lamp, the train, pane-2 and link-8 hold.

**Measurements.** These are the detector's verdicts on 176 made-up cases of 150 pictures, which nothing was tuned on. They are new cuts of four real roads, by day, dimmed, and lit only by headlights, uncompressed
or through x264. Lamps, traffic and print were drawn at random. A fault counts from its ninth picture, and a quarter of them are loops of four.

| pictures | before link-8 | after it | now |
| --- | ---: | ---: | ---: |
| a car crosses behind flickering lamps, but withheld | 28.3% | 73.8% | 0 |
| a walker does | 19.0% | 37.8% | 5.3% |
| a drive behind such lamps | 0 | 1.6% | 0 |
| a drive with two counters in print | 0 | 0 | 2.2% |
| a drive under a strobe | 3.6% | 3.6% | 3.7% |
| behind a wiper | 0.8% | 0.8% | 0.3% |
| in steady or banded light, or traffic with no lamp | 0 | 0 | 0 |
| frozen with one counter, but live | 1.3% | 4.3% | 2.5% |
| with a long line | 5.4% | 0.7% | 2.3% |
| with a tall one | 83.3% | 8.9% | 0 |
| with two lines | 77.5% | 63.0% | 2.2% |
| with two slow counters | 65.0% | 52.8% | 6.2% |

On the cases of [lens-1](lens-1-flickering-light.md), healthy pictures under lamps that flicker are no longer withheld, where 2.6% were. No other row there is worse by more than 0.1%.

**What lost, and wrong guesses.** These figures are from the cases that we tuned on.

- Undoing link-8 would have left a quarter of the junction's pictures withheld, since the older box was wide too.
- Twelve boxes of 5 by 3 cells did as well on real letters, but missed the tests' wide counters. Boxes of 21 by 3 withheld 8% of the junction's pictures.
- Leaving out every cell that turns often withheld 7% of the pictures behind a wiper, against 2.5%. Without the limit of 100 cells it was 4.7%.

**Cost.** Two rows above are worse. One of 11 healthy drives with print lost a quarter of its pictures, and a long line hides a fault a little more often.

**What is left.** A walker who is alone in the scene is still hidden while passing behind a flickering lamp. The README lists that under lens-1.

**Test.** `StillDetector.ALampThatFlickersHidesNoTrafficAtItsHeight`, `StillDetector.ATrainThatPassesIsNotTakenForPrint` and `StillDetector.CountersOnTwoLinesHideNoFreeze` all failed before.
