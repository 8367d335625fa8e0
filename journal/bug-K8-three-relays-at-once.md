# A thin stream fails over late among three failed relays

**Found by** a model, with the fault search, as class J of [the search of 0.4.0](search-0.4.0.md).

**How it showed.** Two of that class's eight seeds still break `no_repair_path`, and both run at 0.5 Mbps. Three faults are enough for each. In 61021035, one of five relays is paused and
two lag, and a failover takes 2.4 s. In 61031131, all relays restart during a blackout, and it takes 2.1 s.

The test's scenario has the first seed's three faults and eight convoys. It fails in 22 of 40 seeds, and in none of 20 at 4 Mbps. Under the same checker, 0.4.0 fails in 9 of 40, so it has become more common.

**Cause.** We traced one case. Its relay began to lag at 1.4 s, and the stream moved to the other lagging relay, which it first tried at 1.9 s. It tried the paused one at 3.03 s, and a sound
one only at 3.27 s. Since the rate matters, we suppose that it could not pay for those tries sooner. We did not find which change made this more common.

**Fix.** None was tried.

**Test.** `KnownBug.AThinStreamFailsOverLateWhenThreeRelaysFailTogether` is expected to fail. A small copy of the second seed passed 20 times, so that kind has no test.

**Seeds that show nothing now.** Seed 61000163 took 4.2 s to fail over in a trial build, and now takes 1.6 s. None of J42's four seeds stalls after healing, but the search now draws other
scenarios than 0.2.0 did, so that proves no fix. One of them, 20093489, breaks the clause of J51.
