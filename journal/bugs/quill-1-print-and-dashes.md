# A block of print passed for dashes, and close dashes for print

The detector that this describes was replaced: see [live only on evidence](../liveness.md).

**Found by** a model that tested from outside, as quill-1, quill-3 and quill-7. Our mend of [frost-1](frost-1-dashes-taken-for-print.md) had caused the first, and left the others.

**How it showed.** A frozen camera that printed three lines, or one large number, was shown as live for about 180 of 720 frames. A healthy one on an unlit road lost up to 343 of 350 frames if its dashes came
closer together, and about half of them if a lamp flickered or a clock ticked.

**Cause.** Print was told from dashes by its height and its pace, and the two overlap in both.

**Fix.** Both thresholds are gone. What is measured now is travel. For each two adjoining rows of a stack of busy cells, the last 16 pictures say how long the lower one lags behind the upper. A stack that a change
takes 2.5 pictures to cross is a track. Print that does not change in every picture has no lag at all. Besides, a run in which some cells grow lighter while others grow darker is print, wherever it is, and does
not count toward the limit of 12 runs, which large print had overrun. The tester's scripts now show none of the frozen frames and all but one of the healthy ones. Those of pane-1, pane-2 and frost-1 hold.

**Measurements.** These are the detector's verdicts on 308 made-up cases that nothing was tuned on: 132 new ones, and those of [pane-1](pane-1-one-lamp-hid-the-traffic.md)'s table. The dark roads are drawn,
at 14 to 36 m/s and 15 to 30 pictures a second, with six patterns of dashes. Each row for a loop has only a few cases.

| pictures | before frost-1 | after it | now |
| --- | ---: | ---: | ---: |
| frozen with one large number, but live | 1.3% | 40.9% | 1.4% |
| with a block of lines | 0.1% | 0.6% | 0.1% |
| with lines that tick at different paces | 1.1% | 1.1% | 1.1% |
| with milliseconds of 20 to 138 pixels | 20.4% | 20.4% | 5.7% |
| with print over a dark road | 1.2% | 10.0% | 0.6% |
| with the five kinds of print of pane-1 | 0 to 6.2% | 0 to 5.9% | 0 to 5.0% |
| a loop with a large number | 22.5% | 20.5% | 3.3% |
| with a block | 34.0% | 36.5% | 17.0% |
| with lines at different paces | 24.2% | 24.2% | 24.2% |
| with print over a dark road | 54.0% | 45.8% | 1.9% |
| dashes go by in the dark, but withheld | 39.2% | 6.5% | 0.3% |
| straight ahead | 73.4% | 41.3% | 0 |
| in a bend | 71.2% | 29.3% | 0.7% |
| in changes of lane | 13.3% | 0.3% | 0.3% |
| a walker behind flickering lamps | 5.3% | 2.5% | 5.3% |
| a drive behind a wiper | 0.3% | 0 | 0.3% |

The other healthy rows of pane-1's table are unchanged, and so are cuts of six real clips, each at four levels of brightness.

**Cost.** Things that pass sideways had been spared by their height, and are back where they were before frost-1. The walker is one. In 24 made-up scenes of a train or a crowd behind a small gap, 45% of the pictures
are still, against 37%. Among the cases that we tuned on, 30 of 80 single old buffers were missed, against 26, and tall print let 0.9% of frozen pictures through, against none. On frost-1's 30 roads,
many of them faint, 28% are withheld, against 27%.

**What lost, and wrong guesses.** These figures are from the cases that we tuned on.

- We did not try a stack's slant. A line straight ahead has none, and the last digits of lines of unequal length have one.
- We guessed that quick digits would show no lag on average. But milliseconds go round three shapes, always in one order. With lags added run by run, and a limit of one picture, 24% of frozen pictures with a long line passed.
- With no limit on runs, 3.8% of the pictures under banded light were withheld, against none. With no limit on busy cells either, it was 17% behind a wiper, against 5.5%.

**What is left.** Print that turns over 100 cells is still taken for light, and a loop's own changes can hide print. Travel along a row was not measured, which caused [reed-1](reed-1-people-taken-for-print.md).

**Test.** `StillDetector.ABlockOfPrintHidesNoFreezeAtAnyPace`, `CloseDashesAreNotTakenForPrintEvenStraightAhead` and `NorAreDashesBesideALampThatFlickers` failed before. `KnownBug.VeryLargePrintHidesAFreeze` and
`KnownBug.ATrainThatIsSeenThroughAGapIsTakenForPrint` show what is left, and both showed before too.
