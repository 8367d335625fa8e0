# A client that did not wait for its answers was refused in silence

**Found by** a model that tested from outside, as pane-6. Release 0.4.0 took such requests.

**How it showed.** A program that wrote `PUT /v1/position` and closed its socket had none of 10 fixes taken. Nothing was logged, and the changelog had no step for it.

**Cause.** Only the car's own software may change anything, and the kernel no longer knows the user of a socket that has been closed.

**Fix.** The refusal stays, since any user could otherwise close its socket to pass for root. It is now logged, at most once a minute, and the changelog gives the step.

**Cost.** Such a client must be changed. That is the intended cost of checking users, and no open bug: the client can have closed its socket before the car first runs, so no
earlier look would help. `LocalUsers.BothWaysFindTheOwnerOfASocketUntilItIsClosed` pins that a closed socket has no user.

**Test.** `test_a_client_that_does_not_wait_for_its_answer_is_named_in_the_log` failed before.
