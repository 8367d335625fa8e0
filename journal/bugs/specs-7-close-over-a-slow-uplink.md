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

**It came back when closes began to send files.** The close gave up after 64 to 80 s. A log of each failed request showed a window of 0.6 MB at the first failure, and of 10 MB a moment later, on a link that carries 125 kB a second.
The window grew by all that was under way when a quick request began. Requests now differ in size, so a small one overtook the others and spoke for their bytes too. Then each request to a shunned relay failed at once, and counted as quick.
It now grows only by bytes that both left and got through within one second. `Uplinks.RequestsThatFailAtOnceMakeNoRoom` and `Uplinks.ARequestThatOvertakesAnotherSpeaksOnlyForItsOwnBytes` test that. They were written for the new
signature, so only the tester's script was seen to fail on the old code. It now holds, and with 10 shards in place of 64 the close ends after 81 s, with no packet dropped. My first guess, a race with the relay's closing of idle connections, was wrong.
