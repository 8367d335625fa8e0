# sidelinksrc that started before its car ended for good

**Found by** a model that tested from outside. It is screens-16.

**How it showed.** A panel of 800 by 480 never got a picture, and the source posted `not-negotiated`.

**Cause.** The library's first notice has a default size.

**Fix.** A notice of a size that the pipeline does not take is drawn again at the nearest size that it does.

**Test.** `test_a_screen_of_one_size_may_start_before_its_car` in tests/programs/test_pipelines.py.

**Cost.** None.
