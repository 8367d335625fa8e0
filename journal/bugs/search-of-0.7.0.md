# What the last fault search of 0.7.0 found

**Found by** the fault search, in 7,500 fresh seeds from 93000000000 on. They ran while the last changes to places, resends and the search for relays were being made.

Of those, 85 failed. A seed can break several clauses, and two broke none but had no repair after all had healed, as in H4.

| clause | seeds |
| --- | --- |
| `failover.rescues_stopped` | 29 |
| `failover.no_rescues` | 22 |
| `failover.withheld_in_doubt` | 20 |
| `failover.no_repair_path` | 7 |
| `failover.no_path_before_joining` | 7, of which the search proves 6 unavoidable |
| `failover.stream_did_not_start` | 6 |
| `failover.direct_video_interrupted` | 2 |
| `failover.waited_though_channel_had_room` | 1 |
| `ledger.incomplete` | 1 |

**The short bill** is seed 93000006682, of 230 bytes. A thin stream's sender attached to a dead relay while its only viewer was dead too, and then lost its disk. Nobody else could have counted that,
so it is among the [requirements](../../docs/requirements.md#what-software-cannot-see).

**After those changes,** 11 of 1,000 seeds from 93000010000 on failed. Ten broke clauses above, of failover, and one had [another short bill](search-lost-answer-hides-a-later-one.md).

**The wait with room** is seed 93000000655. The radio lost everything for 6 s, and the streams that had filled the channel ended meanwhile. A deaf car [counts their places for 4 s](J54-killed-senders-place.md).
Without that it would start on a full channel in every long burst, so we tried no fix.

We sorted the others by their scenes, and did not trace them or try a fix. Four kinds had no known issue, and now have one. These are the runs that break the clause, of 11 other seeds of each scenario.

| kind | seed of its test | runs |
| --- | --- | --- |
| A failover at 4 Mbps takes just over 2 s. | 93000001794 | 2 |
| A slow camera on C-V2X never starts. The restored rule on [late first frames](checker-late-key-frames-and-starved-streams.md) is in force here. | 93000006200 | 6 |
| A shrinking stream among six on 802.11p has no rescues. | 93000000706 | 8 |
| A lone, fast stream on C-V2X has none. | 93000003781 | 7 |
