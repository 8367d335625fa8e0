# A city with both families never got ready

**Found by** a model that tested from outside (crowd-13).

**How it showed.** The configs that `init` wrote for IPv4 and IPv6 sites gave relays that could not catch up.

**Cause.** A relay's one socket was bound to its site's address, and could not send to the other family.

**Fix.** It opens a second socket when it first has to. That one only sends, since peers write to the listed address. So the first IPv6 site can also
join a running city.

**What lost, and wrong guesses.** Writing `listen` in `init` would have left running cities broken, and listening on every address by default would
stop two relays from sharing a port on one machine.

**Cost.** None.

**Test.** `test_each_car_of_a_mixed_city_pays_its_own_headers` in `tests/programs/test_bills.py`.
