# A thin stream failed over late among three failed relays

**Found by** a model, with the fault search, as class J of [the search of 0.4.0](../search-0.4.0.md).

**How it showed.** In seed 61021035, one of five relays is paused and two lag, and a stream of 0.5 Mbps took 2.4 s to fail over. The test's scenario has those faults and eight convoys. It
failed in 16 of 30 seeds, and 0.4.0 in 9 of 40.

**Cause.** The stream earns 5 kB a second, and spent that on relays that could bring no repair. It moved to the first that answered, however slowly, which costs as much as four tries.
Its rounds there were then paid before its search.

**Fix.** Each step is given with the seeds of that scenario that still had no path after it.

| step | seeds |
| --- | --- |
| A winner that is slow or unfit stands by until the other relays have been tried. | 8 of 100 |
| One try at each relay comes before the rounds at one that has turned slow. Relays that answered slowly are tried last, and a race counts from the call that it is against. | 2 of 200 |
| The tries also come first at a relay that was always slow, after one round. Only a stream with no relay takes three slow answers for a slow cell. | 0 of 200 |

We also drew 200 scenarios with up to eight failed relays, and 200 with one or two in a slow cell. Those without a path in time went from 5 to 1, and from 1 to 1.

**What lost, and wrong guesses.** Putting the search first whenever a relay was slow broke 24 of the 200 slow cells, where the rounds are what is owed. A wait for all relays broke 6 of them.
A limit of 680 ms on that wait was too short for nine relays.

**What is left.** A stream at the least rate that has only just begun pays for a try every 110 ms, since its receivers are lent half of what it earns. If it takes three slow relays for a slow
cell, and the only quick one comes last of nine, it needs up to 2.3 s. [One deadline](meter-2-standby-outlasted-the-failover.md) has since mended that.

**Cost.** In the slow cells a run's worst failover takes 980 ms on average, against 920. With many failed relays it takes 770, against 900.

**Test.** `ThinStream.FailsOverInTimeWhenThreeRelaysFailTogether` and `Recovery.AStreamPassesOverASlowRelayThatAnswersFirst`.

**On the real programs.** New streams of 0.5 Mbps began among nine relays, of which one or two were cut off or dropped repairs. All ten had a path within 1.5 s.
