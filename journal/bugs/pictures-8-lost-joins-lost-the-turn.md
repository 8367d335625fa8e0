# Three lost datagrams sent a stream to the back of the queue

**Found by** a model that tested from outside. It is pictures-8.

**How it showed.** The stream behind it got the next place.

**Cause.** After 10 s without a join its wait ended, and the next join began a new one.

**Fix.** A wait that ends so is taken up again if a viewer is heard within 30 s.

**Cost.** None.

**Test.** `Sharing.AStreamKeepsItsTurnInTheQueueThoughItsViewerIsNotHeardForAWhile`.
