# `reconcile` dropped a record that lay in one cell

**Found by** a model that tested from outside. It is tools-4.

**How it showed.** A spreadsheet saved one line within quotes. Its overcharge of 1,250,000 bytes was left out as text, and the command exited 0.

**Cause.** Any row with no known SIM and no usage in their own columns was taken for text.

**Fix.** A row is text only if it cannot hold a record. One that has a SIM and an amount anywhere, or a cell that splits into a whole row, is an error that names its
line. That also catches another separator, a shifted row, such a line above the header, and lines that two stray quotes have swallowed.

**Test.** `Reconcile.ARecordThatIsNotInItsColumnsIsAnErrorThatNamesItsLine`.

**Cost.** A heading that has both a SIM and a number now needs `--skip`.
