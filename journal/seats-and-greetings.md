# Seats and greetings

**Decision.** A relay sends a seat nothing before its greeting. Of two runs of a viewer, the seat is for the one that its sender invited last.

## Repairs before a greeting

In [seed 857000219](bills-that-stayed.md) the sender's answer to a try was lost, so the relay never greeted the viewer. It still passed on 8,850 bytes of repairs,
which only it could count, and then lost power. We ran three designs on the 600 scenarios of the search from seed 861000000, which have 1,738,839 frames due.

| design | runs that differ | missed frames | rescued frames | mean upkeep | failed runs |
| --- | --- | --- | --- | --- | --- |
| as before | | 412,225 | 76,297 | 1.1310% | 1 |
| the relay drops all that would go before the greeting (kept) | 16 | 412,225 | 76,297 | 1.1309% | 1 |
| the same, but a repair makes it greet the seat at once | 16 | 412,226 | 76,296 | 1.1308% | 1 |
| the kept one, and the sender grants nothing until an echo has followed its last invitation | 172 | 412,144 ± 362 | 76,160 | 1.1305% | 1 |

The failed run is 861000489 each time, whose bill is 4,031 bytes short. Its cause is [in the car's reports](bills-that-stayed.md#short-reports-that-leave-out-a-leg).

**Wrong guess.** We expected the early greeting to rescue frames, and it rescued none. Nobody has surely paid for it either, so it could break the cap.

**What stays.** A relay cannot tell that its greeting was lost until the viewer tries again. If that seed's cut is made one-way, 8,774 bytes still go unbilled.
The last design mends that too, since the sender hears at once whether an answer has arrived. It changes over a quarter of the runs, and is not yet taken.
It is the commit "Grant no repair until an echo shows that its viewer has keys", which the next one reverts. With it, 172 of the 600 runs differ, 137 fewer frames are rescued,
and 81 ± 362 fewer are missed. It fails `Billing.ACarCountsTheDownlinksThatCameBeforeItsGreeting` and `Relays.SendASeatNothingBeforeItsGreeting`.

## Late invitations

The first rule let only a session's newest datagram replace another run's seat. Tests showed three holes. A late invitation replaced a newer one that still queued.
One from an earlier session passed as that session's newest. And a new run's invitation was refused if any other datagram had overtaken it.

A seat now records the attach's number and the counter of the newest call that named its run, and only a later call ends it. The queue keeps runs apart, so it needs no
rule of its own. None of the 600 runs differs by this change.

## Downlinks to a restarting car

This stays a bug, and is no limit. In its test the relay lives for 1.9 s after the car is back, so it could tell the new run its count.
