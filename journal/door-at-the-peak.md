# A door that is nearly open widens quickly

**Decision.** While at least 70% of the circle is open, the arc widens 33 times as fast as it does below that. This amends [shedding whole streams](whole-streams.md).

## The problem

With 19,000 cars, just at its peak, a worker delivered 87 to 96% of the repairs, where 0.7.0 had delivered 99 to 100%. Six further runs gave 84 to 100%.

The arc widened by one and a half times the spare share each second. A worker at its peak has 5% to spare, so a cut of a tenth took two seconds or more to undo, and the next slow moment came first.
In the model of `door_test.cpp`, a worker at 90% that is 30% slower for 200 ms was still shedding 4,000 to 9,000 datagrams in the 600 ms that began 200 ms later.

## The options

| option | result |
| --- | --- |
| Reopen quickly to the widest that the arc had in the last 0.4 to 0.8 s (3d732578) | It gained near the peak, as the table below shows. **It lost at ten times the cars,** where the relay had 570 to 645 MB against 437 to 456. |
| Reopen only once, then by halves, and by a third at most (9a801b25) | It swung less, but gained nothing that we could measure under a deep overload, and needed three more variables. |
| **Widen quickly while nearly all is open** (91080401) | In the model it mends the slow moment as the first did, and under a deep overload it is the old door. It has no state. |
| A longer patience, as 0.7.0 had | Not built. That relay kept its repairs by leaving rounds unanswered, and real cars leave such a relay. |

The old door and the first option took three turns on a quiet virtual machine, with one worker on three cores (965a8285 and bfd554ad, `bench/relay/trial.py`). Every other run of 21,000 cars had huge pages, which made no difference there.

| cars | repairs delivered before, % | with the first option |
| --- | --- | --- |
| 19,000 | 100, 98, 94, 84, 100, 91 | 100, 87, 97, 99, 97, 91 |
| 21,000 | 90, 75, 83, 79, 83, 82 | 87, 81, 89, 90, 97, 93 |
| 24,000 | 73, 84, 76 | 88, 89, 88 |

So the gain is just past the peak, and none shows at 19,000 cars. In the runs that lost most there, the worker was 95 to 99% busy: that host had made it slower, and it was really full.
**The chosen rule did not repeat that gain.** [Beside 0.7.0](relay-at-0.8.0.md), on another host, it delivered 79 to 86% with 21,000 cars and 67 to 75% with 24,000, and 0.7.0 more.
The old door was not in those turns. Real cuts may often pass 70%, below which this rule does nothing; that was not traced. Its only measured gain is on the slowed worker below.

## Wrong guess: spare time after a cut tells how much is missing

The model had no fault to find with the first option. So we made a real worker five times slower, with a wait of 35 µs for each datagram, and printed the width as 36,000 cars arrived.
It swung between 0.27 and 0.99 every second, where the old door's swung between 0.4 and 0.7, and let in 6,826 streams against 5,016.
A cut also empties the queue, since what waits there is shed unread, and a stream that attaches costs most a round trip later. Both look like spare time. Each swing then renewed the width that was remembered.
`Door.DoesNotSwingBackAgainAndAgainUnderALastingOverload` fails on that option.

## What it costs

Under a lasting overload of up to 1.4 times, the arc's edge moves more, so the streams there are served in part. On the slowed worker at 1.25 times, on a busy machine, two runs each gave these.

| | before | now |
| --- | --- | --- |
| repairs delivered, % | 82, 80 | 86, 85 |
| streams served well, of 1,450 | 1,097, 1,127 | 1,092, 1,031 |
| hold p99, ms | 6.8, 6.3 | 6.9, 15.4 |
