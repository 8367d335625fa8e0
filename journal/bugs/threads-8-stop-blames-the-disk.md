# A stopping relay waited for its couriers, and blamed its disk

**Found by** a model that tested from outside. It is threads-8.

**How it showed.** With both peers paused, a relay logged that its healthy disk had not answered, and left without closing its store.

**Cause.** The order of members put the couriers' joins before the store's close, and any delay was laid to the disk.

**Fix.** `RelayService::close` closes the store after only those things that use it, and names each. Whatever else has not ended 30 ms later is left behind.

**Test.** `test_a_courier_that_is_on_a_visit_is_not_waited_for`.

**Cost.** A visit that is under way is cut off. Other relays' couriers carry the same things.
