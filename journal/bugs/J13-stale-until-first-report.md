# Stale frames were shown until a camera's first report

**Found by** ourselves: the journal or the manual already named it as a limit, and the list of known bugs has it as J13.

**How it showed.** A lag from the start, a slow backlog and a creep were each shown for a while.

**Cause.** Frames did not wait for a report.

**Fix.** [They do now](K3-lags-without-evidence.md), in each session and after each jump of the timestamps.

**Cost.** Up to one report's interval, usually 5 s, at each such start.

**Test.** `test_a_camera_is_withheld_until_it_sends_a_report`.
