# `keygen` into `sign` through a pipe could hang

**Found by** a model that tested from outside, as seal-6.

**How it showed.** In the fleet's folder it hung in 6 of 9 tries.

**Cause.** The fix of keys-11 made `keygen` lock its folder, and `sign` held that lock while it waited for the request.

**Fix.** `sign` reads its requests first.

**Cost.** None.

**Test.** `Procedures.ARequestMayComeThroughAPipeFromTheFleetsFolder`, seen to fail without the fix.
