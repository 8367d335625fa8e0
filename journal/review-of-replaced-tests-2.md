# Second review of the tests that changed since 0.4.0

A model that wrote none of the changes read every change to an existing test, rig or checker between 99a1f416 and a206c244.
It built and ran nothing, so each forecast of a pass or a failure comes from reading.

Verdict (a) means as strict or stricter. Verdict (b) means that the old test asserted a bug or a behaviour that was changed on purpose, and that the new one is
as strict as the new behaviour allows. Verdict (c) means looser than it need be, or changed to make a failure go away.

## Looser than need be

| Test | What changed | Verdict | Reason |
| --- | --- | --- | --- |
| `Sharing.AStreamThatCannotNarrowTakesTheLastRoomButYieldsToOneThatWaits` | It has four neighbours in place of eight, but its last 10 s still have eight. | (c) | Four follow from the fix of J41. But eight now overfill the channel, which alone makes the stream yield within 10 s, so the test would pass if the waiting stream were ignored. To restore it, demand that the standing becomes `kWaiting` at some frame of the 8 s with the waiting stream. That probably passes, since the warning takes 5.3 s and the patience at most 2.1 s. |
| `SwampedChannel.ReceiversGetTheirCredit...` | It accepts any number of `no_path_before_joining`, in place of demanding a pass. | (c) | The old checker lacked that clause, so nothing that was forbidden is allowed. But the failure has no mark that would end with the bug, and the later fix of J41 makes most of these seven streams wait. The channel is then probably not swamped, and nothing asserts that it is. To restore it, demand `judgement.passed` again, which probably passes now, or else put that demand in `known_bug`. Also add a `Trip` test whose radio drops every notice that follows a frame, and demand a repair path after the cut. That probably passes, since notices also go ahead of frames. |
| `has_room` in `src/lab/check/repair_path_rule.cpp` | A rescue is owed while the cap can pay for it and for a failover, in place of while under 85% of the cap is spent. | (c) | That is stricter for most streams, but looser wherever the reserve exceeds 15% of the cap. With three receivers and one lost packet the reserve is about 10,300 bytes. So less is owed under 0.68 Mbps, and in the first 7 s at 1 Mbps. To restore it, owe a rescue when either condition holds. That probably passes, since the product met the old one. |
| `SharedChannel.StreamsThatKeepBeginningHoldNoOtherUp`, from `KnownBug.AStreamOnACrowdedChannel...` | It runs 30 seeds, where the expected failure had up to 60. | (c) | The bug showed in only 10 of 120 seeds, and no reason is given for halving them. To restore it, run 60. That probably passes, since [checker-4](bugs/checker-4-endless-caution.md) reports no failure in 120. |
| `rolling_upgrade.py` | It skips without a namespace or the last release, where it failed. | (c) | That suits `make test`, and its assertions are the same, in both orders now. But `make test-upgrade` now exits 0 when it has checked nothing. To restore it, have that target fail on a skip. That probably passes as root. |

## Changed with the behaviour

| Test | What changed | Verdict | Reason |
| --- | --- | --- | --- |
| `SlowRelays.AreAllPassedOverAtOnce` | It allows 560 ms from the sender's next call, in place of 750 ms from the fault, and tries four phases. | (b) | The old limit held only at a lucky phase, where it meant 564 ms from the call. The call must come within a round of 680 ms, and any uplink of the sender's starts the clock, which can only shorten the time. The total stays under the promised 2 s. |
| `src/lab/world/census.cpp` | It believes the claim of a stream that cannot shrink up to its nominal size. | (b) | More channels count as full, but by what such streams really take (J41). The claim is still bounded, and those streams are now judged for starting on a full channel and staying on an overfull one. |
| `References.OneBadLinkCosts...` | Its camera says that key frames are reduced, and it counts reduced frames. | (b) | The old test also rationed whole key frames, which was wheel-2. The same frames are counted against the same 300 and 450, and a run of 150 is now forbidden. |
| `mock_camera.cpp`, three `CInterface` tests and `RepeatDetector.OnePictureFor200Ms...` | They change a sample in the middle, in place of one in the first or last row. | (b) | The margins are now left out on purpose (glass-4). One bit must still make a picture new, and the frozen picture must now be withheld although its first sample counts on. |
| `ReportAges.ABacklogIsDated...` and `AClockThatIsSetBack...` | They give the time that the car has driven, and leave out repeated dates. | (b) | The old test asserted dash-2, a false age for 10 s. The tolerance and the drift are the same, with more steps and holes. A sudden lag that the way driven does not explain must now give no age, which a new test demands. |
| `Usage.FramesOfWhichNothingArrived...`, `Usage.NarrowFrames...`, `street.cpp` and `screen.cpp` | The host says what became of each frame. | (b) | They follow clients-3b, and the totals are the same. A repeated outcome, a late frame and a frame without an outcome must add nothing. |
| Three `Procedures` tests of lost or older lists, and `KeyCommands.AFolderWithoutAList...` | They also remove `known-keys.csv`, and two other tests name it in place of `revoked.csv`. | (b) | That file would otherwise mend the list before the code under test is reached. Their assertions are the same, and other tests lose or replace the list alone. |
| `KnownBug.WhatAnEarlierReleaseBilledByATally...`, now `Restoring.BytesThatASumOfAnEarlierRelease...` | It demands a warning that names the car, in place of the full total or a request for an archive. | (b) | Nothing that was kept can tell the total (J2), and promise 4 lets a query say that it is unsure. The bill can still be short. |
| `MissingUplink.ThatItsCarLost...`, `FailoverRule.NewStreamsStart`, `AChainedStreamStarts...` and `NoRescueIsOwedWithoutRoom...` | Their records have a stalled uplink, an earlier round trip, or even spending. | (b) | Stricter rules convict the old records, and no assertion was lost. |
| `clock_doubt` in `direct_video_rule.cpp` | A notice to another receiver no longer counts. | (b) | On a shared channel that can widen the doubt, but only to what the receiver could know. On a convoy's own radio the doubt is capped at the 2 ms that every frame had before. |

## As strict or stricter

| Test | What changed | Verdict | Reason |
| --- | --- | --- | --- |
| The nine expected failures of `tests/check`, and the other changes to the checker | They are plain tests, and the allowances that they showed are gone or narrower. | (a) | Each old record, or a harder one, is now convicted. Days in a run of weeks are judged only within a range, and real clips on real processes only while a relay has failed, but neither was judged more before. |
| `ChannelRule`, the tests of the clock's doubt, and `src/lab/sim/healed.cpp` | Their margins moved by 2 ms. | (a) | The tests follow the tighter limit, and the search's check of healing keeps its old margin. |
| `LedgerModel.PastTheCover...` and `ClosingModel.WhateverIsClosed...` | Disks are put back in cities of any size, and archives have a model of their own. | (a) | The seeds and assertions are the same. The first draws other stories from some seeds, with a fault that it used to leave out. |
| `View.OnlyWhatTheReaderTook...` and `test_seen` | The first checks each frame's outcome, and the second allows no frame to count as shown. | (a) | Both allowed more before. The second now looks after both kinds of idle reader. |
| `test_hangs` | The mock stays loaded across a restart, and the old `test_ffmpeg` is `test_a_files_ffmpeg`. | (a) | Its limits are the same, and a camera's decoder is now stopped too. |
| `Procedures.KeysThatALostListHad...` | The expected failure is a plain test, whose second `sign` is refused. | (a) | The first keys must still be refused after the revocation, now with the right words. |
| The former expected failures of a slow downlink, a held uplink, a viewer out of range, an overfilled channel, viewers' caps, dates in seconds and a stranger at the port | They are plain tests. | (a) | Each keeps its scene, seeds and demand, and most add cases. |
| `KnownBugOfSecurity.APaddedCopyOfAJoin...`, now `Outsider.OnlyAJoinsOwnCarCanRepeatIt` | It alters every byte of a repeated join, and pads it by one. | (a) | No answer is allowed, as before. The other `Outsider` tests pad joins too, now with senders that listen first. |
| `TileEncoder.NoSecondOfAStreamThatIsTooThin...` | The expected failure is a plain test of every second, at three rates. | (a) | The limit is still 110%. Sending nothing would meet it, so two of the six cases also forbid a gap of five frames. |
| `KnownBug.ARelayThatKnowsNoOtherClock...` | It was renamed. | (a) | Its body is the same, and it is still an expected failure. |
| `TileEncoder.ADarkRoadIsNoEmptier...`, `References.APictureThatTheCameraDrops...` and the twin camera of `test_untidy_cameras` | Their scenes are harder. | (a) | By their author's account, they passed without their fixes before. No assertion was lost. |
| `street.h`, the outside check's cameras and the planted bugs | Senders listen first, cameras report once a second or never, and patches apply without fuzz. | (a) | They restore what [the first review](review-of-replaced-tests.md) asked for. The five patches plant the same bugs. |
| `udp_socket_test`, `admission_test`, `test_renewal`, `test_bills`, `namespaces.py` and `mock_hangs.cpp` | Their rigs moved or gained options. | (a) | No assertion changed. |
