# The report called a power cut a kill

**Found by** a model that tried the demo and the report in a browser, as demo-6.

**How it showed.** The power cuts of `faults.toml` read like any other kill.

**Cause.** The records did not tell the two apart.

**Fix.** A `PowerCut` record stands beside such a kill, and the report says that the relay loses power, and its disk all that was not synced.

**What lost, and wrong guesses.** A new field in the fault would have needed a new version of the record format. A new kind of record does not.

**Cost.** 0.4.0 cannot check the records of a run with a power cut that this release made.

**Test.** `test_report.py`: `test_a_power_cut_is_told_from_a_kill`.
