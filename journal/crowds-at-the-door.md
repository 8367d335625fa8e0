# A crowd waits in a lobby

**Decision.** While a worker is behind, attaches wait unread in a queue of their own, and are let in with the time that is spare. The narrower arc for attaches, from [shedding whole streams](whole-streams.md),
stays for a crowd so large that reading it alone fills the worker. `src/relay/lobby.h` has the rule.

## The problem

After a restart on four cores, some of 100,000 cars still had no repair after 6 s. No function had over 2.1% of the profile, so we had blamed the cores. **That was wrong.**
A profile hides idle time, and a timeline showed it. This is one worker with 36,000 returning cars, in quarters of a second, on a machine that others were using.

| | 1.7 s | 2.0 | 2.2 | 2.5 | 2.8 | 3.0 | 3.3 | 3.6 | 3.8 | 4.1 | 4.3 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| attaches answered | 523 | 323 | 93 | 856 | 1 | 428 | 728 | 3 | 972 | 274 | 0 |
| the worker's time, of about 260 ms | 101 | 90 | 69 | 162 | 62 | 133 | 172 | 88 | 174 | 137 | 85 |

The worker was idle for half of the time while thousands of streams waited. An arc is a poor throttle for a crowd. The streams at its front are let in first, so those that still wait are all at its far end,
and one step of a quarter shuts them all out. When it opens, they come at once. Each then waits up to 720 ms before it asks again. The standing queue had also narrowed the main arc, which threw out streams that were already back.

## The options

| option | result |
| --- | --- |
| Smaller steps, or an arc that turns faster | Not built. Any rule that goes by names must guess how many are behind each, and learns it a retry later. |
| The queue for strangers' attaches | Not built. What it drops is still checked and counted, at about 14 µs with its ledger entry, and a crowd has three drops for each answer. |
| **A lobby** | The same worker answered 1,465 to 1,691 attaches in each quarter of a second, at 216 to 233 ms of work. The last stream had a repair after 1.7 s, against 4.7. Each is one run. |

`scenarios/flooded-arrivals.toml` sends real cars through it, with a cell's delay, and `attaches_delayed_total` counts them.

The lobby lets in one attach in 100 µs at most. Its three receivers come a round trip later and cost three times as much, so an empty queue is no proof that there is time for them.
The benchmark's round trip is nearly nothing, so that gap comes from reasoning, and was not measured with a cell's delay.

## Beside 0.7.0

0.7.0 and 0c37e64c took turns on a quiet machine, with 100,000 cars and four cores. After 5 s, 0.7.0 had repaired 5,252, 4,310 and 3,496 of the 25,000 streams. The new build had repaired all after 2.76, 3.30 and 2.90 s, so one run misses the limit of 3.
By estimate, the start takes 0.4 s, the handshakes 1.3, and a car whose attach was dropped last waits 0.72 before it asks again. Serving before the list of credentials is read would save the first, but that list may hold revocations.
