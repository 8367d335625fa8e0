# The checks of 0.5.0

Each of these ran once, on the commit that is named. The product last changed in 4e0c00ea.

| check | commit | result |
| --- | --- | --- |
| `sidelink sim scenarios/city.toml --threads 32`, with 40,000 cars | 09008ed7 | Every promise held. 6.34% of frames were missed, the slowest failover took 1,013 ms, and the worst window had 7.70%. It took 11 minutes. |
| 60 real relays and 320 cars on one machine for 60 s, with a lost disk, pauses and cuts | 09008ed7 | Every promise held. 8.08% of frames were missed, and the slowest failover took 865 ms. |
| `tests/sim/planted_bugs.py --seeds 600` | 60e7d99c | All 13 were caught. Four of them showed in only one seed, the latest at 595. |
| A record of real cars and relays under faults, in 17 scenes, checked by a model that wrote none of the product | 09008ed7 | Fourteen held. One showed [axle-5](bugs/axle-5-overshoot-after-stalls.md). Two broke rules of that checker which were stricter than the promises. |
| The same record check, with fresh seeds, by another such model | 4e0c00ea | All 17 scenes held. |
| The real-time tests on 8 cores of a busy machine | d096d341 | 74 of 75 passed. The other was [ci-3](bugs/ci-3-lost-view-waited-for-memory.md). |

Neither seeded search came near 100,000 seeds. [The fault search](search-after-0.4.0.md) has its own entry, and [the costs](costs-0.5.0.md) have theirs.

## What the last tests taught

- **A test that fails once is worth running again.** CI failed on a race in a test, [ci-1](bugs/ci-1-display-that-listened-late.md). Repeating its neighbours then found two real bugs in the product, which had passed several whole runs.
- **Fixes kept bringing bugs.** Testers who read each fix at once found new ones in the ledger's count of lost disks, the mask for print, the encoder's skips, the failover's standby and the keys. Two fixes were undone in whole or part.
- **Two places are not settled.** The mask for print has moved its fault with each of four mends. And each tester of losses past the ledger's cover, with a change of sites or a wrong clock on top, has found a new sure bill that was low.
