# A seek in another branch froze the screen

**Found by** a model that tested from outside. It is screens-8.

**How it showed.** After a rewind at 6 s, a road stood for 6 s, and a picture 5,990 ms old was drawn.

**Cause.** Timestamps were forced to rise, so they lay in the future once the running time went back, and the sink waited for them.

**Fix.** A sink behind a [gate](../gates-at-the-screens.md) waits for no timestamp. Timestamps follow the running time when it goes back.

**Test.** `test_a_seek_in_another_branch_holds_up_no_picture` in tests/programs/test_pipelines.py.

**Cost.** A recording's timestamps go back at such a seek.
