# A manual of half the length

**Decision.** The manual says what a user does and sees, and the design's reasons. It leaves each rule's constants to the code, and `.ci/words` holds it to 50,000 words and the README to 900.

**Status.** It stands. It reverses the choice in [the last entry on the manual](manual-0.3.0.md), which kept every exact rule and moved it to `docs/development`.

## The problem

At fabad1ac the README, the changelog and `docs/` had 84,000 words, and that commit has the text which is gone. Each mended bug had left its rule, with its thresholds, on some page. Those sentences
were true when they were written, but no test held them to the code, and a reader could not tell the one that mattered from the ten that did not.

| words by `wc -w` | before | after | what went |
| --- | ---: | ---: | --- |
| README | 2,153 | 780 | the titles of all known issues, and the reading paths |
| changelog | 9,733 | 2,845 | each step's reason, the rolling upgrades that one wire has ended, and [the costs of 0.7.0](costs-0.7.0.md) |
| known issues | 6,737 | 3,059 | ids, comparisons with releases, and the reasons below |
| benchmarks | 6,517 | 3,056 | columns of earlier releases, and tables that another one repeats or has outdated |
| users' pages | 31,560 | 19,194 | repeats, timers, and options that `--help` explains |
| developers' pages | 27,161 | 13,544 | thresholds, tolerances and timers, in place of which each page links to its headers |

## The options

- **Squeezing the sentences** lost. It was tried for 0.2.0, and a fresh reader misread a quarter of a sample.
- **Moving pages beside the code,** where they would not count, lost. It would have kept the second copy of each constant.
- **Cutting whole subjects** won. A figure stayed if a user must set it, plan for it or can rely on it, or if it is a limit or a format.

The aim of 35,000 words was missed. What is left is mostly reference: every key, request, alert, clause and open bug. Going further means generating those lists from the code, or having fewer of them.

The names in code type of the old and new texts were compared by a script, to find keys, commands and metrics that had been lost. The new text has not been tried on a fresh reader.

## One thing has one word

| the thing | the manual's word | the words that went |
| --- | --- | --- |
| a car that watches | receiver | viewer |
| a frame with less detail | reduced | small, narrow, shrunk |
| the operator's marker in the ledger | stamp | |
| a time on the wire, in RTP or from a driver | timestamp | stamp |
| the kernel's word that it sent a packet | transmit timestamp | stamp |
| how far a disk has got | position | stamp |
| one process from its start to its end | incarnation | run, life |
| a car's bytes of one stream, site and day | those words | leg, which is now only the cellular path |
| what `apply` signs, and what a car fetches | version, signed record | edition, slip, word |

"Home", "cover", "sure" and "city" stay, though the field says replica, fault tolerance, complete and deployment, because keys and the commands' output use them. The code has yet to follow this table.

## Reasons that left the manual

- A relay behind a balancer must be checked by `/health`, since new relays become ready only once they reach each other.
- A relay keeps the `query` addresses that it knows, and they are not signed, because an operator's may lead through tunnels.
- A relay asks the others for revocations before it obeys `recover`, because one that had missed a revocation would obey that key.
- Settings go by when they were signed, so that cars take new ones after the folder and all relays were put back.
- `reconcile` refuses a file with unknown columns, because a date such as `46426,43` cannot be told from a price.
- A credential is honoured for a day more in case a clock is fast.
- `sidelinksrc` lets 50 ms pass between a road and a notice, since some sinks drop what comes within a refresh.
- The regular key frame for an RTP player is sent hidden and copies the last picture, so that no new one waits for it.
- A sender report that repeats a frame's timestamp is ignored, since it would excuse any lag.
- ffmpeg's reports count from when it opened its output. An error of over 50 ms could also hide an encoder that holds pictures back, so it is believed only of an x264 whose start the car has heard.
- H.265 with several slices and SAO is refused because our decoder gets its colours wrong.
- On a radio with slots, reservations last 100 ms so that they never drift into a beacon's, and a lone stream's resends stop early because nothing announces them.
- Each cell has its own gauge, since a quiet cell's short delays would hide a crowded one's.

These open bugs have no fix, because the program sees just what it would in a healthy case:

| the bug | what it looks like |
| --- | --- |
| relays from before a change | a fleet that never grew |
| snapshots beside an emptied disk, or missed by `recover` | a power cut, after which bills must be sure |
| late new sites beside up to three relays | a covered rollback across the growth, so any fix would narrow promise 4 |
| a relay that returns with a hung disk | a rollback, after which it may be the last to hold an entry |
| a new fleet with a retired site | a fleet that lost every other disk |
| old files that name no fleet, and old statements | any fleet's, and ones that were made after a loss |
| keys that only a lost folder signed | a car whose computer was replaced |
| a city file without history, or relays that went back | a backup that was edited by hand, or a newer folder's relays |
| relays' keys under a retired fleet key | keys that a thief of it signed |
| a slow reader, a slow lag, or a clock that was set back | a camera that has slowed down, has a slow clock, or is prompter |
| a street behind the houses, or a slow crossing car | a real crossing, or a street that ends there |
| a deaf car on a full channel | streams that went on |

Three others are a choice. Believing the closers after a rollback, or the earlier of two clocks, gave sure bills that were low. Sending less on slow disks would keep counts at one relay for over a second.

## Why each condition is needed

[The requirements](../docs/requirements.md#what-software-cannot-see) state these. Each test shows what happens when its condition fails.

| the condition | why it is needed | test |
| --- | --- | --- |
| A car's clock runs through every pause, also in a virtual machine. | A machine whose clocks all stopped sees nothing different until a newer message comes. A pause within the radio's round trip gives the same stamps as a link that has become quicker one way and slower the other. Deadlines are then late by less than a notice's delay, for 2 s for each millisecond. | `KnownBug.AReceiverThatIsPausedWithItsClocksShowsNothingStale`, `KnownBugOfClocks.APauseWithinARoundTripMakesDeadlinesLateByLessThanANoticesWay` |
| The program that asks to watch is running when the driver wants the view. | While it is paused it asks nothing, just as if nothing were wanted, so no frames count as due. | `KnownBugOfFramesDue.AWishThatBeginsAndEndsInAPauseIsLikeNoWish` |
| The camera is reached directly, stamps its captures, checks its own buses and prints little. | Its faults otherwise give the bytes of a healthy camera. | `test_known_bug_a_server_that_makes_up_reports_hides_a_lag`, `KnownBug.ACountingCameraWhoseReportsDoNotSlipWithItIsWithheldForGood`, `KnownBug.BytesThatAreAlteredInsideTheCameraAndStillDecodeAreShown`, `KnownBug.VeryLargePrintHidesAFreeze` |
| A camera replays nothing that its car has never seen or no longer remembers. | The first pass of such a replay has the bytes that a live camera would give on that road, and any memory of bounded size forgets some picture. | `KnownBug.AReplayOfPicturesThatAreNotRememberedIsLiveForOnePass` |
| The display has a timer and a watchdog, and checks deadlines. | A dead program sends nothing, and none can see its own last stall. | `tests/programs/test_stalled_outputs.py`, `test_known_bug_a_killed_car_leaves_a_player_without_a_timer_its_last_road` |
| Fixes without a GNSS time are as young as they say. | With no second clock, fixes that are steadily a second late equal prompt ones from a second further back. | `Limit.WithNoSecondClockNoCarThatGivesNoTimeIsShown` |
| A receiver's clock is not set back during a gap in its fixes, unless the wall clock is synchronised. | Its fixes then equal those of one that has become late, so until a restart the car and those that give no GNSS time do not show each other. | `TimedFixes.WhoseClockIsSetBackInAGapAreComparedWithUntimedCarsOnceASynchronisedClockAgrees` |
| GNSS receivers agree to half a lane. | The same fixes can come from either lane. | `KnownBug.AnErrorOfALaneThatLastsCannotBeSeen` |
| A road user stands out by 40 grey levels. | A frame of bounded size must lose some faint detail. | `KnownBug.FaintRoadUsersFadeFromSmallFrames` |
| A source keeps its declared floor. | A window that begins with a repair has only future video. If the source goes dark, it passes the cap by up to 8% of what is missing. | `KnownBug.ASourceThatGoesDarkAfterRepairsBreaksTheCap` |
| Run 0.6.0 on the relays if modems can hold uplinks for seconds and then reorder them. | A relay of 0.5.0 answers all those attaches at once, which can take a thin stream over the cap. They look like lost ones, and a car that kept room for every answer could never attach after a long outage. | `KnownBugOfBudgets.ABudgetKeepsNoRoomForARelayThatAnswersEveryHeldAttach` |
| Expect about a fifth of repair bytes to be late, and a frame to need 0.1 ms to spare. | A delay or a decoding time is known only after the decision. | `KnownBugOfRepairs.NoRepairIsBoughtThatIsLikelierToBeLateThanNot`, `KnownBug.AFrameIsWithheldThatTheBestClockBoundWouldJustAllow`, `KnownBug.AFrameThatIsJustInTimeAfterAStallIsNowAndThenWithheld` |
| The radio lets a join through, and hides no stream from everyone for 0.6 s. | A car that is not heard looks like one that is not there. It gets no repair path, or loses its place. | `KnownBug.AReceiverThatHearsItsSenderTooBadlyToJoinHasNoRepairPath`, `KnownBugOfSharing.NoStreamBeginsBesideOneThatABurstHidesAltogether` |
| Streams can shrink, or leave room for another. | One that needs the whole channel and one that follows it take two tenures of 35 s. | `KnownBugOfTheQueue.AStreamThatComesJustAfterALargeOneIsOverdueWaitsForOverAMinute` |
| A modem drops its carrier, or the car's software says so, when there is no service. | An uplink that the modem drops looks like one that the carrier bills and loses, so it is billed. | `KnownBug.UplinksThatAModemTakesWithoutCoverageAreBilled` |
| A driver stamps every packet that it is given, or its queue refuses at the send, or no other program shares it. | A process that may not capture packets sees only the machine's totals. They are the same whether its packet was dropped or another of that size. | `Ipv4Outflows.KnownBugWhatIsPushedOutOfAQueueIsBilledIfTheDriverOmitsStamps` |
| Keep `stamps-seen` off the relays' disks, and read a bill of the whole fleet there as often as disks are snapshotted. | Disks that are all put back to after the last stamp equal those of a power cut at that moment. | `KnownBugOfStamps.DisksThatAreAllPutBackToAfterTheLastStampShowNoLoss`, `KnownBug.BytesSinceTheLastBackupAreMissedWithoutAWordWhenEveryDiskIsLost` |
| A car, the cars of its streams that hear it, and its only relay do not all lose their disks at once. | No count of the bytes that were not yet acknowledged is left. | `KnownBug.DeliveredBytesGoUnbilledIfTheCarsAndTheirLoneRelayAllLoseTheirCounts`, `KnownBugOfDeposits.UnacknowledgedBytesGoUnbilledIfNoCarHearsTheirCarAndItAndALoneRelayLoseThem` |
| A car that has no relay, and that no other car hears, keeps its disk until one of them is back. | Only it has counted its tries. A dead relay records nothing, and the counts that it leaves with other cars do not arrive. | `KnownBug.TriesAtDeadRelaysGoUnbilledIfNoCarHearsTheirCarAndItLosesItsDisk`, `KnownBugOfTries.WhatALoneViewerSendsWhileNoRelayWorksGoesUnbilledIfItThenLosesItsDisk`, `KnownBugOfBills.ASearchedScenarioLeavesNoCountOfItsTriesAtADeadRelay` |
| A car that has no relay keeps its disk until the radio lets one of its deposits through. | Its counts can leave it only by cellular or by radio, and a burst can lose any number of copies. A car sends up to 40 a second, which was enough in all of 200 trials with 86% lost. A viewer that hears well but is heard badly does so only if all of its stream's cars run 0.7.0. | `KnownBugOfDeposits.ABurstThatLosesEveryDepositLeavesNoCount` |
| A car and its relay do not both die within a second of a downlink. | Only the relay counts a downlink that its car does not live to read, such as a thin stream's answer of 95 bytes. Sending and saving are two steps, so a relay that saved first would bill what it never sent. | `StrayUplinks.LimitAnAnswerThatItsCarDoesNotLiveToReadIsUnbilledIfItsRelayDiesAtOnce` |
| Let a car report before you revoke it or retire the fleet key that signed it, or enrol it again with its `data` folder. | The counts that it left with other cars are the very bytes that a thief of the key could sign, so they are not billed. | `KnownBugOfRevokedDeposits.OneWhoseKeyHasBeenRevokedSinceIsNotBilled` |
| Run 0.6.0 on a car before it changes fleets, or empty its `data` folder. | The files of earlier releases do not say whose they are, so their unreported bytes go to the first fleet that reads them. | `KnownBugOfStateFiles.OneOfAnEarlierReleaseIsTakenInByAnyFleet` |
| Most clocks have the right date, and each relay has heard another clock since its start, and within ten minutes. | Two wrong clocks that agree look right, and a delay looks like a clock's error. Bytes then go under another day or none, and totals stay right. | `KnownBug.BytesThatAreDatedYearsAheadAreInNoBillUntilThen`, `KnownBug.ARelayThatKnowsNoOtherClockAnswersAnAttachHeldPastMidnightUnderTheDayBefore` |
| Allow tens of bytes for a replayed attach. | One that never arrived the first time looks like one that the network held up, so its answer is billed once. | `KnownBug.ARecordedAttachThatNeverArrivedIsBilledOneAnswer` |
| Revoke a member whose software is altered. | Only a car knows its lost uplinks, and any radio in range can jam a frame. | `KnownBugOfSecurity.AReceiverCannotSpoilTheOthersFrames` |
| A relay that has missed a revocation is answered by one that has it, or is given the city file. | Until then it sees just what it would if nobody had been revoked and the others were down, when it must serve cars within 2 s. So it admits the revoked member. | `test_known_bug_a_relay_that_no_peer_answers_admits_those_whose_revocation_it_missed` |
| The fleet's folder and its machine's clock do not both go back. | That machine equals its earlier self, whose revocation must spare later keys. Relays say that the file is old, and that the revocation must be repeated. | `KnownBug.AnOldFolderWithASlowClockMissesKeysThatFollowedARevocation` |
| Whoever has stolen a fleet key, even a retired one, has no relay's key and no car's files. | A car obeys that key's revocations from its relay or its files. The operator may have signed the same bytes before the rotation, in a folder that was then lost, and the car sees no difference. To refuse them would show video to a stolen car. To obey shuts a member out, and lets nobody in. | `Theft.KnownBugACarBelievesARetiredKeysRevocationFromItsRelay` |
| A stream has the rate that pays for hearing of revocations. | The cap of the thinnest stream is less than one handshake. | `Viewers.WhereTheCapPaysForNoQuestionNoneIsAsked` |

## The ids of open bugs

The [known issues](../docs/known-issues.md) name only tests, and the files in [bugs](bugs/README.md) are named by ids. These had both.

| id | its test |
| --- | --- |
| rest of basalt-15 | `KnownBugOfEvidence.ALoopBehindAStabiliserIsNoLife` |
| rest of walrus-6 | `KnownBugOfEvidence.SpecksThatStayForSeveralPicturesAreNoLife` |
| rest of maple-8 | `KnownBugOfCameraClocks.AnUnderstatementOfUnder20MsHidesNoLagFromTheCarsNextRun` |
| rest of kestrel-15 | `KnownBugOfCameraClocks.AClockThatIsSetBackWhileTheCarIsOffHidesNoLagOfThatSize` |
| kestrel-10 | `KnownBugOfCameraClocks.ARiseInTheFirstSecondsWearsNoWanderingLagAway` |
| maple-12 | `KnownBugOfCameraClocks.TheFirstPictureAfterSuchAnEncodersFirstStallIsKnownToBeOld` |
| suspects-2 | `KnownBugOfSnapshots.TwoBesideAnEmptyDiskGiveNoSureBill` |
| suspects-1 | `KnownBugOfUnseenSnapshots.TwoThatWereTakenJustAsTheOtherHomesStoppedGiveNoSureBill` |
| rest of wren-3 | `KnownBugOfWitnesses.OneThatComesAfterACloseLeavesNoSureBillOfThatDayThatIsLow` |
| rest of wren-1 | `KnownBugOfLoneRelays.ABillThatIsHeldUpAsItStampsHidesNoRollback` |
| A4 | `tests/programs/test_stalled_outputs.py` |
| rest of basalt-12 | `KnownBugOfPaces.ASlowReaderIsTakenForACameraThatHasSlowedDown` |
| rest of thistle-5 | `KnownBugOfHeadings.ATurnThatIsAsSlowAsNoiseCanLeaveAWrongOne` |
| rest of kestrel-9 | `KnownBugOfDriverStamps.NotIfItsPicturesWereAlwaysOneFrameOld` |
| linden-7 | `KnownBugOfRtpLags.OneThatGrowsByAMillisecondASecondIsNeverSeen` |
| hazel-4, vole-1 | `Outflows.KnownBugWhatWaitsLongWhileOthersPassIsTakenForAnotherProgramsDrop` |
| rest of suspects-20 | `KnownBugOfPlayers.TheNextOnAPortGetsUnverifiedFramesIfNoPacketBounced` |
| A11 | `KnownBug.AThinStreamsLostQuestionsGoUnbilledIfAllItsCarsForgetThemBeforeTheNext` |
| rest of plover-6, fennel-9 | `BridgedOutflows.KnownBugASocketThatOpensDuringAResetCountsWhatIsFlooded` |
| fennel-8 | `test_known_bug_a_name_cache_on_the_car_passes_a_name_on_by_the_modem` |
| A33 | `KnownBugOfDeposits.ThoseThatAThinStreamsViewerKeepsWaitForItsNextQuestion` |
| ferret-5 | `KnownBugOfStamps.AShardWhoseStampsStayedDoubtsAStatementFromBeforeTheRollback` |
| wren-10 | `KnownBugOfStamps.AShardThatWeNeverStampedKeepsTheStatementsFromBeforeARollback` |
| lapwing-2 | `KnownBugOfNamedLosses.OneThatOnlySomeShardsAcceptedEndsWhenItsDisksReturn` |
| lapwing-3 and 8 | `KnownBugOfStamps.ALossThatIsRecordedAfterItsLastDayWasClosedReachesNoLaterDay` |
| lapwing-7 | `KnownBugOfStamps.ADayThatARollbackLeftHalfClosedIsSureOnceItsArchiveIsRestoredAfterTheNaming` |
| lapwing-5 | `test_known_bug_a_lone_relays_fast_clock_lets_a_later_word_doubt_a_closed_day` |
| rest of ferret-1 | `KnownBugOfLoneRelays.ABillThatOverlapsACloseLeavesItsDaySure` |
| vault-3 | `KnownBugOfWitnesses.ADiskThatCaughtUpByCountingIsLostAgainWhenItsWitnessReturns` |
| J30 | `KnownBug.RelaysThatAllRestartWithoutOneSiteWaitForAPerson` |
| J31 | `KnownBug.AnEmptyLedgersBillTakesThousandsOfQuestions` |
| rest of workers-8 | `KnownBugOfSlowDisks.SeveralTotalsOfEachCarAreUnderWayAtOnce` |
| rest of cobalt-1 | `KnownBugOfStamps.AMachineThatMissedACloseOfAnEarlierReleaseDoubtsItsDay` |
| wren-8 | `KnownBugOfStamps.AMachineThatMissedACloseOfAnEarlierReleaseDoubtsItsDay` |
| ferret-3 | `KnownBugOfNewFleets.OneBeginsThoughASiteWasRetiredBeforeItEverRan` |
| rest of suspects-9 | `KnownBugOfKeys.RevokedKeysThatOnlyALostFolderSignedAreNotSignedAgain` |
| rest of marten-5 | `KnownBugOfLineage.AFolderThatAStaleRelayHasTakenIsSeenToBeOlderThanARelayOfTheLastRelease` |
| otter-5 | `KnownBugOfLineage.AnEditThatLeftNoTraceOfTheRelaysFileIsFollowed` |
| rest of ibis-5 | `KnownBugOfLineage.RelaysThatWentBackBeforeThisReleaseAppliedAnythingAreFollowed` |
| rest of heron-3 | `KnownBugOfNews.VideoThatFallsToAFloorOfAlmostNothingStaysUnderTheCap` |
| rest of suspects-6 | `KnownBugOfSignedCities.AMemberWithAnOldKeyFileThatLosesItsOnlyMarkTakesNoUnsignedFile` |
| rest of changes-9 | `KnownBugOfNews.ACarKeepsTheRelaysKeysThatItHasLearntWhenAFleetKeyIsRetired` |
| rest of H1 | `KnownBugOfCameraClocks.VideoReturnsAfterAClockIsSetBackAmidJitter` |
| rest of kestrel-13 and 14 | `KnownBugOfCameraClocks.ReportsThatBecomePromptByUnder2MsASecondEndNoVideo` |
| rest of kestrel-8 | `KnownBugOfCameraClocks.VideoReturnsAfterALongLagThatFollowsAWarmUp` |
| basalt-9, rest of basalt-8 | `KnownBug.ACameraThatShakesOnASlowRoadOrUnderAWiperIsTakenForOneThatShuffles` |
| tansy-14 | `KnownBug.ASlowRoadThroughANarrowLensIsTakenForABlend` |
| tansy-15 | `KnownBugOfEvidence.TheStartOfASlowTurnIsTakenForAStabilisersSway` |
| rest of basalt-4 | `KnownBugOfPaces.ASourceThatLeavesOutEveryThirdPictureIsWithheld` |
| tansy-12 | `KnownBugOfDriverStamps.ACameraWhoseDelayWandersUpToOneFrameIsNotRestarted` |
| thistle-6 | `test_the_floor_rises_again_after_small_pictures` |
| cabin-12c | `KnownBug.H265WithIntraRefreshIsNeverJoined` |
| wheel-2 | `KnownBugOfReferences.NoReceiverIsLeftBehindInADetailedScene` |
| search-1 | `KnownBugOfRange.AReceiverThatReturnsShowsWholeFramesThoughItsWelcomesAreLost` |
| K7, J36, K13 | `KnownBug.OneOfAThinStreamsReceiversGoesSecondsWithoutARescue` |
| hazel-3 | `KnownBugOfBudgets.AWindowStaysUnderTheCapThoughItsRadioSlowsAfterABurst` |
| sedge-1 | `Recovery.KnownBugAThinStreamThatFallsToItsFloorInABurstFailsOverLate` |
| rest of J37 | `KnownBugOfRepairs.ABlindReceiverOfASlowStreamFindsAnotherRelayAfterAllHaveBeenOutForLong` |
| road-11 | `KnownBugOfRepairs.TheSearchForADeafReceiverCostsAThinStreamsOthersNoRepairs` |
| rest of A3 | `test_known_bug_sending_waits_for_that_lock_if_a_queue_drops_late` |
| J26 | `KnownBugOfSecurity.ForgedTriesFromManyHostsDoNotPushOutARealOne` |
| A8 | `KnownBug.AReceiverThatHearsItsSenderTooBadlyToJoinHasNoRepairPath` |
| A9 | `KnownBugOfRepairs.NoRepairIsBoughtThatIsLikelierToBeLateThanNot` |
| J49 | `KnownBugOfTheSearch.AWholeFrameIsNotShown` |
| A35 | `KnownBug.AWholeFrameIsWithheldWhileTheClocksAreInDoubt` |
| N10 | `KnownBugOfTheSearch.ANarrowedStreamHasNoRescuesAfterAFault` |
| H4 | `KnownBugOfTheSearch.AStreamAtTheLeastRateOnSlotsGetsNoRepairOnceAllHasHealed` |
| rest of rudder-4 | `KnownBugOfSoundings.ThreeViewersOfASlowStreamWaitForTheOneRelayThatHeals` |
| rest of J39 | `KnownBugOfResends.TheyDoNoHarmOnACrowdedChannelThatTheRadioDoesNotRead` |
| K9 | `KnownBugOfKeyFrames.TwoStreamsThatMakeThemTogetherShowMostFrames` |
| J21, J22 | `KnownBugOfSecurity.RecordedOffersDoNotMakeAnEmptyChannelFull` |
