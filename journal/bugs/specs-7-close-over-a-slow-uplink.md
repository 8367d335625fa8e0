# A close over a slow uplink gave up

**Found by** a model that tested from outside. It is specs-7.

**How it showed.** At 1 Mbit/s and with 20 sites, `close` exited 1 and blamed the credential.

**Cause.** It sent up to 256 kB to every relay at once, so no request arrived within the 5 s that a relay allows.

**Fix.** Large requests share a window, which grows while they are quick and is halved by a slow one. With that alone, the close still gave up after 106 s.
The 5 s run from the last answer, so a large request now also takes a new connection if its own has been idle for a second.

**Test.** `Uplinks.LargeRequestsGoOneAtATimeUntilOneHasBeenQuick` tests the window. Only the tester's script has a slow link.

**The rest.** One full request alone still took too long under about 0.45 Mbit/s. A write now has at most 16 kB, and no request is larger than the window, which begins at 24 kB.
`Reader.NoWriteIsTooLargeForASlowUplink` and `Batcher.NorOverTheUplinksRoomUnlessOneQuestionIs` test that. By arithmetic the limit is now about 40 kbit/s.
Rows of losses still go in pieces of 256 kB, since a tester pointed out that an interrupted run could save a loss without its days (`Stamps.ALossIsWrittenInOnePieceWithYearsOfOpenDays`).
