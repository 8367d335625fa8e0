# One slow answer turned off the stop for hopeless repairs

**Found by** a model that tested from outside, as wheel-5.

**How it showed.** An uplink was slow for 0.7 s, and became thin 3 s later. Over 30 repairs were bought, and none was in time. In a jittery cell three or four
too many were.

**Cause.** A late repair that was no slower than any of the last 16 answers counted as one in time. And any late answer let the next quick one start repairs
again.

**Fix.** A late repair is put down to jitter only while one of the last three answers was late too. If the repairs were slower than answers are, it takes an
answer of over 50 ms to excuse them.

**Cost.** After such a stop, repairs wait for a padded sounding.

**Test.** `Recovery.HopelessRepairsStopThoughAnAnswerWasAsSlowAWhileAgo`, and both of the tester's scripts.
