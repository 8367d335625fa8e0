# sidelinksink sent a pipe's backlog as live

**Found by** a model that tested from outside. It is screens-4.

**How it showed.** Behind a pipe that was read 0.5 s late, 299 of 299 pictures were shown 590 ms old.

**Cause.** The sink waited for a timestamp in the future, and took the end of its wait for the capture.

**Fix.** It never waits. A source that does not say that it is live is refused with an error. After a timestamp in the future, pictures are withheld
until 15 have seemed fresh, since timestamps that run ahead would hide a delay. That is a warning and no error, because a seek or a pause can make one
such timestamp.

**Test.** `test_a_source_that_is_not_live_is_refused` and `test_timestamps_that_run_ahead_are_not_believed` in tests/programs/test_pipelines.py. One
test of test_gstreamer.py, and .ci/installed, used a source that is not live, and now use a live one.

**Cost.** A file can no longer be played into the sink, and an `appsrc` needs `is-live=true`.
