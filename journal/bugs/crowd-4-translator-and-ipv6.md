# One IPv6 site took all IPv4 relays from a translated car

**Found by** a model that tested from outside (crowd-4).

**How it showed.** A car on a 464XLAT carrier rescued no frame, though the kernel reached every relay.

**Cause.** The modem had one socket, which was bound either to the bearer or to the translator.

**Fix.** It has one for each family, and only that of IPv4 moves to the translator.

**Cost.** Up to two more reads of an empty socket in a cycle.

**Test.** `test_translated_cars_reach_both_families_and_pay_for_ipv6` in `tests/programs/test_bills.py`.
