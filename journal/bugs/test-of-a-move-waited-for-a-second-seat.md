# The tests of key procedures waited for a seat that the viewer already had

**Found by** a model, when `test_new_keys_for_the_relays_and_a_stolen_one` failed on a busy machine. The fault was in the test.

**How it showed.** It gave up waiting for both cars to come to site 1, in 6 of 32 runs under load. Both were there, with a working path.

**Cause.** The test moves a stream, and takes a rise in the relay's counts of attaches and seats as proof that the keys work. A stall had made the stream fail over to that site a moment before. A relay keeps a seat
for 20 s, so the viewer rightly went back to it, and the count stood still. Moving away first, as the test did, does not end a seat. `test_rotation.py` had the same check.

**Fix.** Both use `move_with_new_handshakes`. If the relay has any session, the sender starts a new stream, which can use none of them. Both counts must still rise, within the same time. It then passed 32 of 32 runs under the
same load, and 8 of 8 with the other relays paused to force that failover, which fails the old check. It still fails if the viewer is not given the new city file.

**What lost.** Waiting for the seat to lapse takes 22 of the 30 s allowed, and another stall starts that again. Restarting the viewer or the relay would no longer test a reload.
