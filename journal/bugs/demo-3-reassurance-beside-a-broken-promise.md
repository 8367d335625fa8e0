# The report reassured beside a broken promise

**Found by** a model that tried the demo and the report in a browser, as demo-3.

**How it showed.** With all three disks emptied, "Broken 224 times" was followed by "It is within 0.000% of an independent count."

**Cause.** Each promise had one sentence of figures, written for a promise that held, and it was printed whatever the verdict. "Some waste is normal"
and "No relay that was in use failed" could stand beside broken promises too.

**Fix.** A broken promise has only its cases, in the report and in the terminal.

**Cost.** The figures of a broken promise are now only in `summary.json`.

**Test.** `test_report.py`: `test_nothing_reassures_beside_a_broken_promise`.
