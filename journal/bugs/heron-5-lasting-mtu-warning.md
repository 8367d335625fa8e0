# An outage of 0.6 s left a lasting warning about the modems' MTU

**Found by** a model that tested from outside. It is heron-5.

**How it showed.** The sender's `path_trouble` still said that repairs do not arrive, 24 s and seven rescues after the outage.

**Cause.** The verdict was renewed only after each twelve grants.

**Fix.** It also ends once no repair has been lost for five looks, which is about 5 s. Until then such an outage can still be taken for a loss of large datagrams.

**Test.** `VanishingRepairsTest.TheWarningEndsSoonAfterTheLosses`. It tests a class that came with the fix, so it was not seen to fail.

**Cost.** None.
