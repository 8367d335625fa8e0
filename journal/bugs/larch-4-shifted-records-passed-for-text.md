# `reconcile` took some shifted records for text

**Found by** a model that tested from outside. It is larch-4.

**How it showed.** Rows such as `,2027-03-01,1250000` were left out, and the command said that all cars agreed.

**Cause.** A row was suspect only if it had a SIM beside an amount, and never if a cell said "Total".

**Fix.** Below the header, a row that is no record and no total may have no amount outside the SIM's column. A plan's name with "Total" in it excuses no row that has a SIM in the wrong column.

**Test.** `Reconcile.AShiftedRecordWithoutItsSimOrBesideTheWordTotalIsAnError`, which was the expected failure. The finder's script holds.

**Cost.** A footer such as `Rows,,1234` is an error until `--skip Rows` is given.
