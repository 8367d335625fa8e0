# A relay without a majority dropped the reports that it had received

**Found by** the fault search, at seed 309. It was taken for a case of [K5](K5-one-end-forgets.md).

**How it showed.** A relay lost its disk, with its count of a sender's uplinks. The sender reported them to a second relay, which was cut off from the others, and then went back to an older disk.
The bill was 2,441 bytes short, though a sound relay had been told.

**Cause.** A relay tried a report once, and left it to the car to repeat it. It kept only its own totals.

**Fix.** The totals of a report that has no majority within 500 ms join the relay's own. They go to its disk, and are submitted until they are saved. The car still repeats its report until it is
acknowledged.

**Cost.** None while reports are saved at once. In an outage more entries wait. Reports are taken on only while fewer than half of the million that may wait do.

**Test.** `OutboxTest.AReportWithoutAMajorityIsSavedLaterThoughItsCarNeverRepeatsIt`, seen to fail without the fix. The seed passes. It was not tried on real processes.

## The other seeds

A search of 3,000 seeds had eleven more that were short, each with a car's disk put back. This fix mends none of them. We judged them again with a checker that also left delivered bytes aside
if no count of them had a second's reach to a disk that survived.

| seeds | what was missing | could a count have survived? |
| --- | --- | --- |
| 88300344, 88300524, 88300688, 88300902, 88301868, 88301929 | attaches and tries that no relay could count | no |
| 88301855 | downlinks of a lone relay that lost power on a full disk | no |
| 88300534, 88302209, 88302264 | 344 to 828 bytes of receivers' tries and reports, which were undated, without a seat, or lost | only if the car had made one more report |
| 88301402 | 12,895 bytes of a stream whose relay was cut off and then put back | only if the sender had also reported to a second relay |

A report to another relay needs a session there, and a stream's budget for both. That was not built. [A closer look](K5-reports-left-out-bytes.md) mended three of these seeds, among them 88301929.
