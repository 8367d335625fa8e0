# The report and the demo's page gave wrong figures and labels

**Found by** a model that tested from outside. It is report-1 to report-7.

**How it showed.** The report left out clock steps, retirements and detours, and split a replacement or a twin into faults of no length (1). Waits for a channel stood under a heading about relays (2). The live page pooled two streams' spend (3). The ideal was worse than a run with resends (4). A run without frames had a time to the first frame (5). Groups that differ in resends had one name (6). Faults outlasted the run (7).

**Cause.** The report drew the records that the checker uses for excuses, and those leave out whatever excuses nothing. The ideal was counted from first transmissions. The rest were omissions in the pages.

**Fix.** A new record, `Remark`, tells such events to the report alone, so the checker excuses nothing more. The ideal starts from what resends left. The live page follows the worse of its two streams. Viewings without a frame are counted and named. A tester then found that faults at one time and place took each other's groups (cobalt-5), so each remark now amends one fault of its own kind.

**Test.** The seven expected failures in `test_report.py` and `test_demo_ends.py` are now plain tests, in a real browser. The ledger's note now says that relays which run may still be catching up, and has no test. The notice of reduced detail was under 5 pixels high on the demo's page, whose four views are a third of their size. The lab now draws it twice as large (`Overlay.EnlargedWordsCanBeReadAtAThirdOfTheDemosSize`).
