# People who crossed in front of a waiting car were taken for print

**Found by** a model that tested from outside, as reed-1. Our mend of [quill-1](quill-1-print-and-dashes.md) had caused it.

**How it showed.** A car stood at a crossing whose sides were hidden. Its healthy picture was withheld as frozen: 6 to 15 of 420 frames were shown.

**Cause.** Every run of busy cells in which some grow lighter while others grow darker was print. That is also true of whatever moves sideways, and only travel from row to row was measured.

**Fix.** What travels takes time in any direction. An edge needs several pictures to slide over a cell, so the cell goes on changing the same way. A digit takes another's place in one step. A stack of busy cells is no
longer print if over a tenth of its change is carried on into the next picture. No other threshold moved, and the new rule only takes cells out of the mask. The tester's two scenes now show all 420 frames, and
the scripts of quill-1, quill-3, quill-7, pane-1, pane-2 and frost-1 hold.

**Measurements.** These are the detector's verdicts on drawn streets that nothing was tuned on, with openings of 60 to 960 pixels. Some of them are empty at times, and are then rightly still.

| pictures that are still | before quill-1 | after it | now |
| --- | ---: | ---: | ---: |
| people cross at 0.9 to 5 m/s, in 34 scenes | 18.2% | 33.9% | 9.1% |
| cars cross, in 13 scenes | 31.8% | 31.9% | 8.0% |

No row of quill-1's table grew worse. The walker behind flickering lamps went from 5.3% to 3.9%, and the train or crowd behind a gap from 45% to 36%.

**Cost.** Of 70 new frozen cases with print, behind encoders of 150 to 500 kbit/s, one showed 6 more pictures. Two of frost-1's 30 faint roads lose 7 and 19 more pictures, although those roads together went from 28% to 25%.
Print that scrolls now always passes for movement: 100% of the frozen pictures in six cases, against 93%. Print that fades smoothly was not tried.

**What lost, and wrong guesses.** These figures are from the cases that we tuned on.

- We first tried the lag between neighbouring cells of a row, as it is measured between rows. With the same limit of 2.5 pictures for each run, a third of the pictures of the tester's scenes were still withheld.
- Summed over a stack, that lag cured them, but 54% of frozen pictures with milliseconds passed for live, against 9%. Digits that go round three shapes look like a wave.
- Added to the fix, with a least lag for each pair of cells, it cut the train's 36% to between 14% and 18%. But each of the seven settings that we tried let more frozen pictures with two counters through, 4.3% at best
  against 3.4%. A frozen road that is shown is the worse fault, so we left it out.
- We guessed that the two faint roads suffered because fainter runs took the freed places among the 12. Keeping those places taken changed nothing for them.

**What is left.** What crosses a whole cell in each picture changes it in one step, as print does. Behind a small gap, a train or a stream of cyclists is still taken for print, and more often than before quill-1's mend.
In the worst scene, with people at 5 m/s behind a gap of 120 pixels, 277 of 300 pictures are still, against 63. `KnownBug.ATrainThatIsSeenThroughAGapIsTakenForPrint` shows that kind.

**Test.** `StillDetector.PeopleWhoCrossBetweenTwoVehiclesAreNotTakenForPrint` failed before.
