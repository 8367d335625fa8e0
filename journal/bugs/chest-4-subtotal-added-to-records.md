# `reconcile` added a SIM's subtotal to its records

**Found by** a model that tested from outside, as chest-4.

**How it showed.** Each SIM's records were followed by a row `SIM,Subtotal,N`, and every car was listed with twice its bytes.

**Cause.** A known SIM made a row a record, whatever its other cells said.

**Fix.** A file is refused if a SIM has both rows that say "total" and rows that do not. The error gives the line. That refused sound files, and [latch-7](latch-7-sound-files-refused.md) replaced the rule.

**What lost.** Leaving such rows out would lose a SIM's only row, and every row of a plan that is called "Total Connect".

**Cost.** Such a file must have one kind of row taken out.

**Test.** `Reconcile.ASimsSubtotalIsNeverAddedToItsRecords` failed before.
