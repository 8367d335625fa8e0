# A relay was deaf once its interface had been made anew

**Found by** a model that tested from outside (crowd-1).

**How it showed.** With `interface` set, it never received another datagram.

**Cause.** Nothing in a relay asked its socket whether it was up, which is what binds it again.

**Fix.** Each cycle asks, and the socket is replaced as in [connectors-2](connectors-2-reset-interface.md).

**Cost.** None.

**Test.** `test_a_relay_serves_again_once_its_interface_is_back` in `tests/programs/test_resets.py`.
