# The checker's last allowances

**Found by** a model that read the checker and the journal against the promises, as J47, J49, J50, J51, J54, J55 and J56. A first pass had left these, each with an
expected failure ([J49](J49-checker-allowances.md)).

**How it showed.** Doctored records that break a promise passed.

**Cause.** Each was a constant or an exception that the promises do not give.

**Fix.** Each is gone, or is now worked out from the records. The last column counts the seeds from 1 to 2,000 of the search that it newly fails.

| id | it was | it is now | seeds |
| --- | --- | --- | --- |
| J47 | A rolled-back car's lost uplinks were all left aside. | They are owed once the car had a second's reach to a relay. | 1 |
| J49 | Every frame had 2 ms to spare. | Under `sim` it has only the doubt of the best clock bound that its receiver could have had. | 1 |
| J49 | Real processes were judged only while a relay had failed. | Generated frames are always judged, but for the second after a stall. | |
| J50 | No rescue was owed with 85% of the cap spent. | One is owed while the cap can pay for it and for a failover. | 0 |
| J51 | The 2 s began at the join. | They begin when the stream is first heard. | 4 |
| J54 | A channel stayed full for 2 s. | It is full while the counts of the last second say so. | 4 |
| J55 | Days were not judged under `run` or in weeks. | They are. | 0 |
| J55 | Any fault excused any shortfall of the figures for video. | Only what a killed car forgot is excused. | 1 |
| checker-4 | With no fault, a stream could wait on a full channel without saying so. | It may not. | 0 |
| J56 | A notice to any receiver counted as an answer. | The records say whom it was for. | 0 |

Where the product now fails, it has an expected failure and a row in the README: J47, J49, J51, J54 and checker-3. We tried to fix none of those.
`SwampedChannel` shows J51 too, so it now forbids every clause but `no_path_before_joining`, which is all that it forbade before. It has since come to demand a pass again. Only two of its
streams now send, so a second scene swamps the channel, and asserts that it does. Neither fails if no notice goes ahead of a frame, but
`CrowdedRadio.ReceiversGetTheirCreditThoughEveryNoticeThatFollowsAFrameIsDropped` does.

**What stays, and why.** The promises speak of easy chances without defining them, so one or two packets outside a burst is a definition. They ask for direct
video only while a relay has failed, so real clips on real processes are still judged only then. A camera that takes over 50 ms can start no stream without
breaking promise 1.

**What lost, and wrong guesses.**

- Demanding the exact day in runs of weeks failed 28 of 600 seeds. There every clock jumps a day several times a second, so two readings seldom agree, and
  promise 4 lets wrong clocks move a day. The day must now lie between the run's first and the present one.
- Starting the 2 s at any datagram of the sender's failed 14 of 600, mostly for offers of streams that were waiting for a place.
- Without the 2 ms, a scenario whose frames take 45 ms to encode broke 719 times. We took that for a margin in the product. But plain feedback was not recorded on a
  convoy's own radio, so the checker knew no bound. With it recorded, 4 cases remain, which we did not trace.

**Cost.** The records have version 5, and hold every feedback. A run that passed before can fail.

**Test.** In `tests/check`, each expected failure became a plain test. `ChannelRule.ANoticeToAnotherReceiverTellsThisOneNothing` is new. Tests whose
records leaned on an allowance were moved to the new limit: those of the clock's doubt by 2 ms, two of starts have an earlier round trip, the lost uplink's car
has no reach, and the spent cap is spent evenly.
