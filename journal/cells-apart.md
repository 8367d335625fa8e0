# A gauge for each cell

**Decision.** A sender names its cell, and the relay's workers share one gauge for each name. This amends [overload.md](overload.md).

**Problem.** The gauge takes the least delay among its streams, so one quiet cell hid every crowded one.

We simulated `metro-flood` cut down to 1,500 cars in eight cells, with seed 1.

| | rescued frames, unnamed and named | late repair bytes |
| --- | --- | --- |
| the crossing | 4,338 and 5,301 | 54% and 41% |
| others in its cell | 2,157 and 5,096 | 48% and 26% |
| the rest | 19,186 and 19,914 | 11% and 10% |

On three seeds of a smaller case, a named cell had 0.95 to 1.04 of the rescues that it has with a relay of its own, and an unnamed one had 0.77 to 0.82. We had
guessed that naming would cut late bytes by 40% there, and it cut them by 17%. It gives a cell its own gauge back, and does no more.

The whole scenario, with 40,000 cars, kept every promise on seed 7 and took 38 CPU-minutes. Its groups missed 38.4%, 9.8% and 6.5% of their frames.

**What we did not build.** A name in every upload would cost bytes all day, where an option that is repeated until an echo costs about 12 for each change. A gauge in
each worker would need no lock, but it would seldom see the dozen streams that it needs. We have not timed the lock by itself. The lab always names the true cell, so
squares that straddle two cells are not measured.
