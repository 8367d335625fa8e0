# The demo's final bill vanished

**Found by** a model that tried the demo and the report in a browser, as demo-1.

**How it showed.** After Finish, the Ledger panel often lost its table and said that too few relays could answer, under a verdict that the ledger
held. The finder saw it in 8 of 13 runs.

**Cause.** The page showed whichever answer its thread had got last, and the thread went on asking while the run shut the relays down.

**Fix.** The thread stops when the cameras do. The final bill is the settled answer in the run's records, which is the one that the checker judges, so
it agrees with `summary.json`.

**What lost, and wrong guesses.** Keeping the last sure answer would have kept the table, but that answer can be older than the last reports.

**Cost.** The table stands still for the few seconds in which the run settles.

**Test.** `test_demo_ends.py`: `test_the_final_bill_stays_and_an_old_link_opens_its_own_report`, in Chromium.
