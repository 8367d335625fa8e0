# A hung disk stopped a car's video and its API

**Found by** a model that tested from outside. It is review-1.

**How it showed.** After a stop of the stream, no request was answered and no frame came.

**Cause.** The future that wrote the horizon waited in its destructor, under the feed's mutex.

**Fix.** That write is left behind after 0.2 s, and only one is ever under way. See also [clients-15](clients-15-hung-camera-stops-the-api.md).

**Cost.** None.

**Test.** `Hangs.test_the_disk`.
