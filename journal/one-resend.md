# One resend for each request

**Decision.** The direct resend sends each requested packet once for each request, and waits 7 ms before it answers another for the same packet.
Only a frame of which cellular brought a packet counts as rescued.

**Status.** Its rule stands. Its timing, and the frames that tried cellular first, are replaced by [both paths](both-paths.md).

**Problem.** In a burst a small frame was sent again in up to four copies at once. That is coded redundancy of the plainest kind, which the design rules out.
Receivers also counted a resent frame as repaired. With a chained source every frame after it then counted too, and the ledger claimed 13,212 rescues where cellular
had made 79. It now says 79, and the checker compares it with cellular's rescues alone. A quick repair can also beat a resend that is still in time, and one seed then claimed
131 rescues for 1. So the frames that build on a repair stop counting once its packets have come on the direct link after all.

**What the copies were worth, and what could replace them.** These are missed frames in percent on `real-street` with adaptive frames, for one receiver and three,
from 30 convoys for 40 s. The settings were chosen on seed 11, and then tried on seeds 21 to 23.

| | seed 11 | seeds 21 to 23 | those with a crowding of 0.3 |
| --- | --- | --- | --- |
| no resend | | 4.84, 6.67 | |
| up to four copies | 1.20, 2.93 | 1.16, 1.37 | 8.06, 13.29 |
| **one copy** | 1.54, 3.29 | 1.57, 1.54 | 8.12, 13.35 |
| and in a burst, ask again after 4 ms | 1.47, 3.08 | 1.54, 1.58 | 7.84, 13.56 |
| or after 2 ms | 1.38, 3.22 | | |
| after 4 ms, and twice the airtime for a full frame | 1.43, 3.13 | | |
| after 4 ms, and 5 ms outside bursts, which doubles cellular's bytes | 1.42, 3.09 | | |

So the rule costs 0.2 to 0.4 points, and nothing at a fixed size, which had no copies. Asking sooner seemed to win a third of that back, but not on fresh seeds, so
every setting stays as it was. A deadline leaves room for only a few rounds, however they are spaced.

**Among other streams.** The fault search found receivers with no cellular rescue for ten seconds, with seven streams on a channel. The request that follows a lost resend
waits for a gap, and is then too late. Cellular no longer waits for a resend that the channel's ration drops, and on a crowded channel one frame in seven tries
cellular first. That seed's rescues went from 39 to 191, and it holds. On `busy-street` (10 s, seed 11) it costs up to 0.4 points, where turning the resend off among other
streams would have cost 3 to 7.
