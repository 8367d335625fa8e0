# A camera that did not answer stopped the API and SIGTERM

**Found by** a model that tested from outside. It is clients-15.

**How it showed.** From the fourth second no request was answered, and the car still ran 15 s after SIGTERM.

**Cause.** One mutex was held while the camera opened, on the four threads that also serve positions. Stopping was a chain of joins with no deadline,
and the reports came last.

**Fix.** A request only says what is wanted, and `FeedKeeper`'s thread opens and closes the source. Only the first request waits, for 0.8 s. Closing
ends the streams and reports first. Then another thread destroys the service, and is left behind after 2.8 s.

**What lost, and wrong guesses.** One deadline of 1.5 s for everything would have left a slow disk too little time for entries that no relay had
acknowledged. The test of a stopped `ffmpeg` that plays a clip passes on 0.4.0 too, so it guards this and does not show it.

**Cost.** A source that fails only after 0.8 s gives 200, with the cause in the status, and is tried again. The reports get 1.4 s in place of 1.5.

**Test.** `Hangs.test_a_camera`.
