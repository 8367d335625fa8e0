# A fix that was not believed still chose the relay

**Found by** a model that tested from outside. It is maple-17.

**How it showed.** One wild fix made two handoffs.

**Cause.** The choice of a site was given the raw fix.

**Fix.** It is given the position that is believed.

**Test.** `test_a_fix_that_is_not_believed_picks_no_site` in tests/programs/test_car.py.

**Cost.** None.
