# shmsink passed for a screen

**Found by** a model that tested from outside. It is osprey-4.

**How it showed.** Another process showed 28 roads up to 0.97 s late, and the record said `whole`.

**Cause.** It was not among the known ways into another pipeline.

**Fix.** It is refused while it takes raw pictures, as are unixfdsink, pipewiresink and interpipesink. Those three were not run.

**Test.** A case of `test_a_screen_whose_pictures_could_wait_gets_no_road_and_counts_none`.

**Cost.** Such a pipeline gets no road. An `fdsink` is still taken for a screen, like an `appsink`, and its reader must check the time.
