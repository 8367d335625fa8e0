# A screen in GL memory kept its road

**Found by** a model that tested from outside. It is osprey-8.

**How it showed.** A closed valve after `glupload` left the road on a real glimagesink. So did a pause, on the second of two such sinks behind one upload, which is osprey-9.

**Cause.** The lost view entered at the upload, and had to pass whatever held up the roads.

**Fix.** The gate copies the first picture of each form, paints the lost view into that texture, and gives it straight to the sink.

**Test.** `test_nothing_after_an_upload_holds_up_the_blank_of_a_screen_in_gl_memory`, whose memory is GL's only in name. The tester's scripts have the real sinks.

**Cost.** One more texture for each screen, whose making may make one picture late.

**What it does not cover.** A sink that takes only another kind of memory, such as DMA buffers, still gets the lost view through its upload. No such sink could be tried.
