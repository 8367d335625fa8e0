# Thin streams waited for eight misses after a failover

**Found by** the fault search's seed 43, once [the full channel's changes](../full-channel.md) had moved its timing.

**How it showed.** Seven streams of 0.5 Mbps had 59 easy chances in the seconds after their relay was killed, and no rescue (`no_rescues`). They spent 4.7% of their cap of 8%.

**Cause.** The market buys almost nothing for such a stream, so rescues come from [hunger](../narrow-rescues.md), which waited for more than eight misses of one receiver.
Promise 5 also counts 50 chances of all receivers together, and fourteen receivers have those before any is overdue. 0.7.0 has the same rule and about as few rescues, but passed on 32 seeds of this scenario.

**Fix.** A receiver whose path has broken or moved is overdue at its first cheap miss, if a repair is likelier in time than not. It may use 60% of the reserve, until it has had a rescue.

| that scenario, seeds 43 to 90 | runs that fail | faults with 40 chances and at most one rescue | rescues after faults | in all | late share |
| --- | --- | --- | --- | --- | --- |
| before | 2 | 19 | 255 | 796 | 22% |
| 30% of the reserve | 1 | 12 | 306 | 865 | 25% |
| half of it, and only for a chance over 70% | 1 | 12 | 278 | 840 | 22% |
| 60% of it | 0 | 6 | 328 | 854 | 26% |
| **that, but not within 0.5 s of another repair** | 0 | 5 | 325 | 852 | 27% |

The rule was chosen on these seeds.

**What lost.** Making every receiver overdue after one to four misses, fault or none, left about as many runs failing. Without the reserve, there is seldom enough to pay.

Without the pause of 0.5 s, a third repair was bought while two were still on their way, and one case of `ReleasedUplinks` failed.

**What is left.** In that case the path comes and goes for over 2 s after the release, with or without this rule, and the test looks at one moment. That was not traced.
Seed 10000078927 and the jam on NR-V2X have radios with slots, as in [A14](A14-rescues-on-slots.md). That seed's scenario fails on 0.7.0 too, in three of four seeds.

**Tests.** `FoundSeed.ThinStreamsHaveRescuesSoonAfterAFailover` and `Hunger.AReceiverWhosePathBrokeOrMovedIsOverdueAtItsFirstMiss`.
