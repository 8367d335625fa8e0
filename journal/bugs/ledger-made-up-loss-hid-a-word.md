# A loss that was made up made `doubt` ignore an earlier day

**Found by** a model that read the code. It was never released.

**How it showed.** In virtual time, a loss was accepted, given a last day, and made up. The operator later named a later day for another loss, and then corrected that to the first day.
The command recorded nothing, and a day that had been closed in between stayed sure.

**Cause.** Any loss with just that last day was taken for an earlier run of the same command, though a loss that is made up doubts nothing.

**Fix.** Such a loss no longer counts.

**Test.** `Stamps.ALossThatWasMadeUpDoesNotStandInForAWordOfItsDay` failed before. It was not shown on the real programs.

**Cost.** None.
