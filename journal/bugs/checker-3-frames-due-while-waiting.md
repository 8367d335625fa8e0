# The ledger lacked the frames that were due while a stream waited

**Found by** a model, with the fault search, as checker-3.

**How it showed.** On a crowded channel, `ledger --video` had under half of the frames that were due, so the cars that fared worst looked well. It broke `video_figures` in 3 of 30
seeds of a chain with short sessions, though the checker excused every wait for a place, and every late join on a bad link.

**Cause.** A receiver counted frames by their numbers, and a stream has none until it is joined.

**Fix.** While a car asks for a stream that it has not joined, it counts one frame for each period that passes between the stream's offers. The offer's trouble gives the cause, which
is `full_channel` for a stream that waits. The checker now demands every frame that lies between two offers that the receiver heard.

**What stays uncounted.** No car can know of frames before the first offer that it hears, or after the last. It also counts nothing across 12 s without an offer, since it was then out
of range, nor while the sender says that its camera's pictures are missing.

**Cost.** The ledger's missed share rises, by the waits and by the few frames that each join takes. A stream that never begins now has an entry. The car's own counter `frames_due` still
has only frames that were sent.

One missed frame makes a report a few bytes longer. That cost a blind receiver its last try in `Recovery.ABlindReceiverThatHasSpentItsCredit...`, whose credit then lasted for 7.7 s of an
outage, where it had lasted for over 8.5 s. Its last tries are now 1.25 s apart, which makes that 8.7 s. Keeping two fifths of the credit gave 10.5 s, but was late after outages of 4 to 5 s.

**What lost.** An offer gives the age of its wait, which could date the frames before the first offer heard. But that age runs on through breaks in the camera, so it would count frames that
never were.

**Test.** `SharedChannel.TheLedgerHasTheFramesThatWereDueWhileStreamsCameAndWent` was an expected failure. `SharedChannel.OnAFullChannelStreamsWait...` now demands the count within 2%.
`VideoRule.FramesBetweenTwoOffersThatWereHeardAreOwedHoweverBadTheLink` tests the checker.
