# The page was wrong about whether the demo was finishing

**Found by** a model that tried the demo and the report in a browser, as demo-2.

**How it showed.** A tab in which Finish had been pressed said "Finishing" to the next demo on its port, with every button disabled. Another tab of a
demo that was finishing said "Live". An old tab's link to the report opened raw JSON while a new demo had the port.

**Cause.** Each tab kept its own flag, and every demo's report had the same address.

**Fix.** The demo's state says whether it is finishing, and a tab drops any state that may be older than its own last press. Each report has an
address of its own, and the browser keeps the last ten. If it has no copy, the demo says in words where the report is.

**Cost.** None.

**Test.** Both tests of `test_demo_ends.py`.
