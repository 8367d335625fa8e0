# The checker excused more than the promises do

**Found by** a model that audited the project from outside. They are A33, A35, A40 and N22.

**How it showed.** By reading, and in one searched run (857001278) that passed although a viewer had no repair path for 15.3 s.

| id | cause | fix | test |
| --- | --- | --- | --- |
| A33 | A deposit excused any bytes for as long as no relay had answered its keeper, even one that never tried. | After a second's reach it excuses only undelivered bytes. | `LedgerRule.ButNotDeliveredBytesOnceTheirKeeperHasHadASecondsReachToARelay` |
| A35 | A frame that was withheld for a loose bound between the clocks was set aside at all times. | While a relay has failed, which is when the promise holds, it is the violation `withheld_in_doubt`. | `ChannelRule.WhileARelayIsDownNoDoubtOfClocksExcusesAWithheldFrame` |
| A40 | Any halt since the capture switched off the timing test of `blind_resend`. | Only a halt before the earlier copy counts, and it dates that copy by its start. | `OnceRule.OnlyAHaltBeforeTheFirstCopyLetsAnEarlierRequestCount` |
| N22 | Paths were judged only from the start of a relay's fault, or through easy chances that went unused. | `path_lost` demands a round trip every 4 s at all times. | `FailoverRule.AViewerHasARoundTripEveryFourSecondsThoughNoRelayHasFailed` |
| the first notice | The records had no joins, so a viewer that had no notice yet was allowed no doubt. | Joins and welcomes are recorded. | `ChannelRule.UntilANoticeComesTheDoubtIsThatOfTheJoin` |

**What the stricter rules found.**

- A33 turns one scene of ours into a breach: a thin stream's viewer keeps a deposit, and the cap leaves it nothing with which to hand that in. It is now a known issue.
  None of 720 fresh seeds from 81000000000 broke the ledger's promise.
- A35 fails two more of the 71 shared seeds (77000001436 and 78000000395). The first promise forbids showing those frames, so no fix exists but quicker messages on a full channel.
  We kept the violation all the same, since the fifth promise names no such case.
- In those 720 seeds no viewer went over 2 s without a round trip. We chose 4 s because two failures in a row may take that.

**A wrong guess.** We first gave a viewer the best of its joins. A welcome carries only the first copy that the sender took, and the records do not say which that was, so the checker takes the slowest.

**Left as it was.** The rest of A40 concerns figures and tests that no promise covers: the frames due after a halt, a handoff in a real run with a gap in capture, and the 76 bytes of a try.

**Cost.** None to the product. The records grow by the joins and welcomes.
