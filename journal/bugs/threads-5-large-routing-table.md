# Route changes in a large table stalled a relay

**Found by** a model that tested from outside. It is threads-5.

**How it showed.** With 500,000 routes that kept changing, rescues fell from about 56 in 8 s to none.

**Cause.** To learn which links lie below its own, each sending thread read every route of the machine.

**Fix.** It reads only the links. The case now has 68 rescues, at 3% of a core.

**Test.** `LinkQueue.ReadsNoRoutesAfterAChange`, and the tester's case.

**Cost.** None.
