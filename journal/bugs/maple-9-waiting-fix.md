# A fix that waited in the local API was dated when it was read

**Found by** a model that tested from outside. It is maple-9.

**How it showed.** After a stall of 2 s, the car behind was shown as 21 m ahead.

**Cause.** The request's wait was left out of the fix's age.

**Fix.** It is added.

**Test.** `test_a_fix_grows_older_while_it_waits_to_be_read` in tests/programs/test_car.py.

**Cost.** None.
