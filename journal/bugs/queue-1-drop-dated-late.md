# A driver's earlier drop explained a later datagram's missing stamp

**Found by** a model that was mending another bug, and saw a test fail now and then.

**How it showed.** `Outflows.LeaveOutWhatAReplacedQueueNeverSentThoughTheDriverOmitsStamps` failed in 16 of 122 runs, six at a time. A datagram that had left was not counted. No release had this.

**Cause.** Since 3b139f05 a driver's drops were read only once a stamp was missing, and were dated then. So what the link had dropped while its queue was changed was laid to our next datagram.
The first guess, that news of the link came late, was wrong: a trace of two failures showed the driver's count each time.

**Fix.** They are also read after each change of the link.

**Test.** That test, unchanged. It passed 400 of 400 runs, eight at a time.
