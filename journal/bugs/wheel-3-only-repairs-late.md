# A relay that made only repairs late was kept for five of them

**Found by** a model that tested from outside, as wheel-3.

**How it showed.** A relay's link took 25 ms for each kB, and a receiver lost a packet a second. The stream moved after 4.2 s.

**Cause.** Quick answers ended each run of late journeys, so only five late repairs could raise a doubt about their size.

**Fix.** One repair that is late, and slower than any recent answer, is enough for a doubt once an answer has been quick after it. Padded soundings then stand
in for further repairs, 200 ms apart. The tester's stream moves after 0.83 s.

**What lost, and wrong guesses.** One phase in five of our test still failed, because an answer overtook the repair, and only the newest arrival is reported.
The sender now keeps such a repair under way, and a receiver reports a late one before an answer takes its place. A sounding whose arrival was never reported
left repairs stopped for good in 1 of 1,500 seeds, so one in doubt is repeated after a round.

**Cost.** A repair that meets a spike or is lost can cost one padded sounding, which is 2.6 kB. It is sent only while that leaves room for a repair. With
[wheel-4](wheel-4-second-lagging-relay.md), upkeep on `real-street` goes from 0.24 to 0.30% of the video, and missed frames from 6.96 to 7.01%, over four
seeds. On `handoff` those go from 0.42 to 0.48 and from 6.25 to 6.28, and on `busy-street` from 0.67 to 0.86 and from 9.18 to 9.32, with the other changes to
the path and the channel.

**Test.** `Recovery.ARelayThatMakesOnlyRepairsLateIsLeftThoughTheyAreSecondsApart`.
