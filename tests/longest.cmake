# Read by ctest. These take minutes under the sanitizers, so they start first and no core waits for one at the end.
set_tests_properties(
  ClosingModel.NoStatementChangesNoTotalFallsAndEveryByteIsBilledOnce
  LedgerModel.NothingAcknowledgedIsEverMissingAndAHealedCityMakesProgress
  LedgerModel.TheSameFromSeed26
  LedgerModel.TheSameFromSeed51
  LedgerModel.TheSameFromSeed76
  LedgerModel.TheSameWhileChangesOverlapAndShardsHeal
  LedgerModel.PastTheCoverABillWithoutADoubtIsNeverLow
  LedgerModel.TheSameWhileOperatorsMeddle
  LedgerModel.TheSameWithTwinsQueriesAndMissingSites
  LongOutage.CostsLittleTrafficSparesOtherShardsAndLosesNothing
  RtpInput.ACavlcSliceThatIsCutShortIsNotPassed
  SharedChannel.StreamsThatKeepBeginningHoldNoOtherUp
  SharedChannel.TheLedgerHasTheFramesThatWereDueWhileStreamsCameAndWent
  PROPERTIES COST 300)
