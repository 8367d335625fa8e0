# Reports left out the bytes that only their car had counted

**Replaced in part** by [second-counts.md](../second-counts.md).

**Found by** the fault search, in which about 4 seeds of 1,000 broke `ledger.incomplete`. We read the datagrams of sixteen, and in each a car went back to an older disk. It is part of
[K5](K5-one-end-forgets.md).

**How it showed.** In five of them the car had a session with a working relay, and did not tell it of the missing bytes.

| seed | short by | why |
| --- | --- | --- |
| 88300534 | 828 | Receivers' short reports spent their three entries on legs that had only counts of frames, and left out their tries. |
| 88302264, 88301929 | 344, 1,260 | Short reports began with the present stream, and did not get to an earlier one. |
| 309 | 2,441 | After a failover, a second of calls to the new relay had only that relay's own leg. That relay also [dropped a report](K5-dropped-reports.md), and either fix mends the seed. |
| 975 | 1,015 | All three last reports went to a relay that had lost its keys, though another had just answered an attach. |

**Cause.** Entries were ordered by stream and day, whatever they held and whoever had been told of them. A last report never changed its relay.

**Fix.** A car remembers how many of each leg's bytes it last reported, and in which session. Unacknowledged bytes that this session has not been told of lead every report. The count that a call
carries takes up to two such legs along. A leg that another stream has used within a second is left to that stream, so a car that both sends and watches pays nothing more. A last report is
repeated to the relay that has answered most recently. The wire is unchanged.

**Cost.** About 6 to 20 bytes a leg, once a session for each new total. Cellular bytes rose by 0.07% over seeds 1 to 1,000. Among those, `ledger.incomplete` fell from 3 seeds to 1, and the bytes
that were short from 13,523 to 10,460. Two seeds broke promise 5 before, and three after, of which one was the same. The scenario of the new one that looked worst, seed 880, broke it 28 times in 175
further seeds before, and 31 times after.

**What lost, and wrong guesses.** We first repeated a last report to the relay that had been heard last. One that cannot hear the car still passes on its receivers' probes, and so was chosen again.

**Test.** `Usage.ShortReportsTellOfEveryLegsBytesBeforeTheyRepeatAnyOrTellOfVideo` and the two of `BillingAtADeadRelay`. They fail without the fix. The five seeds pass, and so does K5's case on real processes, though that shows only the earlier fix.

## What is left

Times are in seconds, and sizes in bytes. The fate of an uplink to a dead relay is `delivered`, since the network carried it there, so the checker does not set it aside.

### No count could survive

| seed | the unbilled datagrams | why |
| --- | --- | --- |
| 1288 | Ten attaches of 208 or 210, and five calls of 69, from 8.13 to 8.93. | All three relays in reach were dead from 7.85 to 10.03. At 9.98 the car went back to 6.94. |
| 88300688 | Four attaches of 210 to relay 5, from 4.32 to 5.16. | That relay was dead, and the others were cut off from cars until 6.45. The car then went back to 4.27. |
| 1809 | Ten uploads of 11,893 in all, seven calls and the attaches of a sender, from 4.12 on. Its receiver's nine probes, attach and try, of 938 in all. | They went to relay 3, which died at 3.92. The others were cut off until 7.37. The receiver was put back at that moment, and the sender 0.09 later. |
| 88301868 | A receiver's tries of 84 or 85, from 4.41 to its last second. | Its modem held every uplink from 3.75 to 25.04, and at 16.71 it went back to 1.64. The tries then came to relays that had no seat, and so no key, for them. |
| 88301855 | Six repairs, of 6,741 in all, at 1.26. | The only relay's disk was full from 1.29 until it lost power at 2.43. At 2.39 the receiver went back to 1.25. This is [checker-2](checker-2-every-count-lost.md). |

`KnownBug.UplinksToDeadRelaysGoUnbilledIfTheirCarForgetsThemBeforeOneIsBack` shows the first kind.

### The car had less than a second's reach

| seed | the unbilled datagrams | why |
| --- | --- | --- |
| 88300902 | Two undated tries of 60, at 1.97. | The receiver had its seat at 2.12, and all relays were cut off at 2.27. Its reports at 2.36 and 2.96 were lost. |
| 88300344 | Attaches of 208 or 210 to dead relays 2 and 4, from 5.73 to 6.39. | Relays were back at 6.52, and the car was put back at 7.35. The search had left a stream of 0.5 Mbps enough for one short report. Later attaches named another day, so they did not carry these counts. |

### A count could have survived, at a price

| seed | the unbilled datagrams | why |
| --- | --- | --- |
| 965 | Six tries of 136 or 137, from 4.39 to 5.76. | The sender was dead, so no relay seated the receiver, though some worked for 2 s before it was put back. |
| 88300524 | Three tries of 84 or 85 at relay 1, at 0.20, 2.96 and 4.21. | The sender was cut off, paused and then dead. That relay worked for 2.6 s. |
| 88302209 | Six probes and reports that were lost, of 762 in all, from 3.29 to 4.30, and a try of 60. | The relays were back at 5.07, when the stream was over. The receiver's next seat came 0.06 before it was put back. |
| 88301402 | 12,895 of two streams, from 4.22 on. | Their relay was cut off from the others, acknowledged nothing, and was put back just before the sender. Relay 0 had answered two attaches meanwhile. |

A receiver without a seat could attach as a sender does, and report in that session. We tried one such attach a second, after a second of tries without a seat. It costs three times as much as a try,
out of the credit that must last until the sender is back.

- With half of the credit kept, `Billing.AReceiverReportsItsSearchForASenderThatWasSwitchedOff` failed.
- With none kept, `Recovery.ABlindReceiverThatHasSpentItsCreditInAnOutageGetsAPathAgain` failed, which is promise 5.
- Neither mended these three seeds, and seed 965 went from 821 bytes short to 1,113. The attach went to a relay that was dead or cut off, and one at every relay would cost more still.

So we undid it. `KnownBug.AReceiverThatNoRelayHasSeatedKeepsTheOnlyCountOfItsTries` shows the case.

We did not try copying unacknowledged reports to a second relay, which would mend seed 88301402. A car cannot tell a relay that is cut off from a ledger that is overloaded, so every stream in a city
would add an attach and a report just when the ledger is slowest.
