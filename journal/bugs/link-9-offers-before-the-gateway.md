# Offers crossed the modem until something had used its gateway

**Found by** a model that tested from outside, as link-9.

**How it showed.** The radio had had no address since the start, and an unnamed modem's subnet covered a peer, and answered ARP for it. 2.2 kB of offers a second crossed cellular unbilled, even with `repair = false`.

**Cause.** A neighbour is one whose hardware address is not the gateway's. The gateway's was never asked for a peer's sake, so the two never matched.

**Fix.** The gateway is asked for too, if nothing has used it yet. That is part of [the fence's one rule](wire-4-one-rule-for-the-fence.md), whose entry has the cost.

**Test.** `test_a_peer_that_the_modem_answers_for_is_given_up_though_nothing_has_used_the_gateway`.
