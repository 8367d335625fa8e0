# `reconcile` read 750.000 as 750

**Found by** a model that tested from outside, as operator-4.

**How it showed.** In a file with tabs, or with commas and quotes, an overcharge of `750.000` bytes was read as 750, and the car was said to agree.

**Cause.** A point was doubted only in files with semicolons, and the mark was decided anew for each cell.

**Fix.** `CsvFile::number` doubts such a cell with any separator. The carrier's file is added up twice, once under each mark, since the cell that
settles the mark may be the last. A cell with two meanings is refused by name unless the other cells leave exactly one mark possible.

**What lost, and wrong guesses.** Refusing every such cell is simpler, but would refuse most files that give megabytes to three places, though nearly
all of those have a cell such as 0.125. The first test of the new rule failed on `1250.000`: the reader took four digits for a group of thousands.
That is refused now too. Traces for the lab keep the point, because programs write them, with delays such as 12.345.

**Cost.** A file whose only fractions all look like thousands needs `--decimal-mark`. The sums by car are kept twice while the file is read.

**Test.** `Reconcile.AnAmountThatCouldBeThousandsNeedsAnotherCellToSettleIt`, seen to fail on the old sources.
`Csv.DoesNotGuessWhetherAMarkMeansThousands` used to assert the guess, and now asserts the refusal.
