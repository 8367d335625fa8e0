# A driver that went round four old buffers was shown as live

**Found by** a model that tested from outside, as connectors-5.

**How it showed.** The last four pictures went round for 10 s with no warning.

**Cause.** Each picture was compared only with the one before.

**Fix.** It is compared with the last 32 that were new. See [the frozen camera's entry](pictures-10-frozen-h264.md).

**Cost.** A test source that loops up to 32 pictures with no noise, or runs a clip back and forth, is withheld. Our own mock camera was one: its noise
was a single bit that alternated.

**Test.** `RepeatDetector.AnOlderPictureIsFrozenAtOnceAndTheLastAfter200Ms`, and `test_a_driver_that_goes_round_its_old_buffers_is_withheld`.
