# A carrier's row is a record, cannot change the sums, or is skipped by name

This replaces the fix of [slate-4](bugs/slate-4-heading-of-another-month.md), and mends [birch-3](bugs/birch-3-total-that-names-a-month.md).

## The problem

`reconcile` excused text by where it stood. Text in the SIMs' column was taken for an unused SIM, text beside "total" for a label, and text after the last
record for a footer. Titles above the header were never read. Any of the four could name another month, and its undated rows were then added unasked.

## The rule

Such text can mislead in only one way, which is by dating records that have no date of their own. So if any record has none, all text in the file must read as
a date in the period, a known SIM or the word for a total. Anything else is an error that names its line, and `--skip` leaves that row out. An amount beside
something that is neither a SIM nor a total is an error too.

## What lost

- **Refusing every row that is no record.** Then no export with a title or a total would read without options, though those cannot change dated records.
- **Searching text for months.** [Every such guess](bugs/chest-3-no-guess-at-dates.md) left a form that it missed.
- **Deleting the check for a SIM's own subtotal.** It compares sums, so it is still a guess, but it only ever refuses. Without it a subtotal doubles a car's
  usage, and going by the word alone [refused sound files](bugs/latch-7-sound-files-refused.md).

## What it costs

A file of undated records under a title, or above `End of report`, now needs `--skip` or `--date-column none` when a period is given.

## What a second look found

Of 27 shapes of export that a second model wrote, six gave a wrong sum without a word. A record whose SIM was left blank was taken for a total if its plan or account had "Total" in its name.
Such words now mark no total if the record before has them too. A SIM's summary was added to its detail if it was dated by the month, or labelled `SIM_TOTAL` or `Subtotals`. Those now meet the check for subtotals.
