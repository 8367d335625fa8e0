# What 3,000 fresh seeds still break

A model ran seeds 88300000 to 88302999, before the change to [the standby](bugs/meter-2-standby-outlasted-the-failover.md). 23 failed, none on promises 1 to 3.

| seeds | clause | cause |
| --- | --- | --- |
| 11 | `ledger.incomplete` | In the ten that we read, a car's disk was put back. In 88301402 and 88301855 its relay lost the counts too, which is checker-2. The others are of the kind of [K5](bugs/K5-one-end-forgets.md). |
| 5 | `failover.no_path_before_joining` | A receiver could not join on its radio for seconds, which is [J51](bugs/J51-failover-clock-stopped.md). |
| 2 | `failover.no_rescues`, `failover.rescues_stopped` | The turn of a narrowed stream's receiver did not come, in 88302114 and 88302453. That is K7. |
| 1 | `failover.no_repair_path` | In 88300848 a stream of 0.5 Mbps paid for two dropped repairs and two moves within 1.3 s, and its rounds then waited for its budget. That is K8. |
| 1 | `failover.stayed_on_overfull_channel` | In 88301519 a stream left its turn to two that had warned later. That is [search-3](bugs/search-3-later-warning.md), and is fixed. |
| 1 | `ledger.wrong_day` | In 88301134 attaches were held past midnight while every relay restarted, which is checker-5. |
| 1 | `ledger.wrong_day` | In 88300814 a receiver's first probe is undated. Every clock stepped by a day while its welcome was on the air. That is [search-4](bugs/search-4-step-during-a-join.md), which is open. |
| 1 | `ledger.video_figures` | In 88302713 a receiver was paused throughout a stream of 3 s, and so counted none of its 90 frames as due. No byte is affected. That is K10: the wish to watch began and ended while the program stood still, so it cannot know of either. `KnownBug.FramesOfAStreamThatAViewerWasPausedThroughAreNotCountedAsDue` shows it. |

Of two earlier failures, 77100288 now passes. 77100048 is K9: six streams whose key frames cannot be asked for share a channel, and a viewer waits over 6 s for its first frame.
