# A real run may rightly have no handoff

`RunCommand.CarsInTheirOwnProcessesAreRepairedThroughHandoffs` once counted no handoffs on a crowded machine, where it usually counts eight. Its records were not kept.

**Cause.** A gap of over 200 ms in capture ends a stream. The next begins at its car's own site, and has too little budget at first for a move that only brings it home.
Two pauses of the sender, of 0.1 to 0.5 s, gave no handoff in 53 of 200 simulations of that scenario. One such pair gave none on real processes of 0.5.0, with seven frames rescued.
The promises allow all of that, so the test was wrong. It now asks for a handoff unless the records show such a gap, and always asks for one of its simulated twin.

**Wrong guesses.** Steady crowding never gave zero, in 74 real runs on four cores. Nor did shorter pauses, a paused relay or a smaller budget in the simulator. A stream that spends everything
on repairs does stay where it is, but only on another seed (211, one of 300). A larger city, in which the first relay goes out of reach, changed nothing: 50 of 200.
