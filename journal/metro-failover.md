# A metro on two relays loses one

**Decision.** `bench/relay/metro.py` gives each generated stream sessions at two real relays, and lets it find a dead one by itself.

**Problem.** The earlier benchmark of a failover killed a relay that had no cars, and started a second load on the survivor at a set time. So it could not show what the dead
relay's unsaved counts do to a bill, what its return costs, or whether its ledger catches up under load.

The generated cars imitate the real ones' rules: rounds alternate, a missing repair brings a call, and a relay whose reply is 80 ms overdue is passed over. They are not the real car's code,
which `sim` tests. They attach to a silent relay every 720 ms for as long as it is away, which is harder on its return than real cars are.

A running total that is reported again hides the loss of an earlier one. So a twentieth more streams end one by one during the run, and their acknowledged counts are never repeated.

## The question for separate machines

A killed process leaves its writes in the page cache, and loopback has no transmit queue, no loss and one clock. So two things are open after the runs on one machine:

1. If a large relay's machine really loses power at the peak, and if all three do at once, is every acknowledged byte still in the bill?
2. Does the survivor hold when the metro's load comes over a network?

The smallest cluster for that has the three sites, and two machines for the load.
