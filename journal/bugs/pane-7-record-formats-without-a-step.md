# The record's files had changed with no upgrade step

**Found by** a model that tested from outside, as pane-7.

**How it showed.** A reader of 0.4.0's formats failed on the first line of every drive, which marks a break and has no time, and on entries of `.pictures` that hold no JPEG.

**Cause.** The fixes that keep the record true added both. The manual described them, but the changelog gave no step.

**Fix.** The changelog gives it. No code changed.

**Cost.** A reader of 0.4.0's formats must be changed. That is the intended cost of those fixes, and no open bug. Without a break, the record would claim that a view lasted while the car was off, and without
the blanks its film would differ from the screen.

**Test.** `RecordLines.ARunBeginsWithABreakThatHasNoTime` and `DriverRecord.ABlankHasItsWordsInThePlaceOfAJpegFile` pin both forms, byte for byte.
