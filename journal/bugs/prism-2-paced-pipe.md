# A paced pipe passed for a live source

**Found by** a model that tested from outside. It is prism-2.

**How it showed.** With `clocksync` before `sidelinksink`, 239 of 239 pictures of a pipe's backlog were shown late.

**Cause.** The sink trusted the latency query, which a pacing element answers with "live".

**Fix.** It follows the pipeline back to each source, and every one must say so itself.

**Test.** `test_pacing_does_not_make_a_source_live` in tests/programs/test_pipelines.py.

**Cost.** A camera that is mixed with a file's pictures, even a logo's, is refused too.
