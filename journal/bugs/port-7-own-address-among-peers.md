# A car among its own peers noticed neither a dead radio nor a slow one

**Found by** a model that tested from outside, as port-7. Release 0.4.0 has it too.

**How it showed.** A convoy shared one list of `peers`. With its radio down, a car said that it was ready, counted 4.2 MB of video that was never aired, and spent 286 kB of cellular in 10 s.
With a slow radio it said nothing and reduced nothing, so 12 of 30 frames a second were shown. A peer with no route hid a slow radio in the same way.

**Cause.** Each peer has a lane, and the best lane speaks for the radio, so that an absent peer holds up no other. A lane that goes by loopback, or nowhere, is always empty and so always the best.

**Fix.** Only lanes whose datagrams meet the radio speak for it, while there is one. A lane leads to the car itself if it has the car's port and one of its addresses, which is asked once a second.

The first fix missed a radio whose sends all fail, because that was judged by the sum of all lanes. Another model found that from outside, as link-3. It is now judged lane by lane.

**Cost.** With several peers on the car's own port, one question to the kernel for each, each second.

**What lost.** Leaving out every local address would have called the radio dead for two cars on one machine with an absent third peer. Refusing the config would have broken fleets that work today.

**Test.** `test_a_car_among_its_own_peers_hides_no_trouble_of_its_radio` and `test_a_peer_that_no_radio_leads_to_hides_no_trouble`, which both failed without the fix.
