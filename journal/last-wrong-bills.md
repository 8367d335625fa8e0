# The last wrong bills of 0.6.0

**Decision.** A restarted car gets its deposit back on the radio. Every question of a thin stream asks for a receipt. A step of the clocks ends a day as midnight
does. A relay remembers the pace of attaches apart from sessions. A queue whose drops no stamp could show holds one datagram, and the radio has outlets.

This amends [counts-until-saved.md](counts-until-saved.md), [stamps-as-evidence.md](stamps-as-evidence.md) and [the pace of attaches](bugs/held-attaches-out-of-order.md).
The checker is unchanged. Each part has a test that failed without it.

## Seed 10000000074: 2.4% short

We subtracted each settled leg from the meter's count. All but 1,445 bytes of the gap were 50,425 that one viewer got from one relay between 3.4 and 6 s.

| who had a count | what became of it |
| --- | --- |
| the relay | It was a replacement, whose peers had full disks and were then cut off. It went at 5.6 s, with its disk. |
| the viewer | It was killed at 6 s, and its disk went back to 3.4 s. |
| the sender, as a deposit | It was killed at 6.7 s, and its disk went back to 3 s. |

So every count was destroyed in the end, and we nearly called it a limit. But for half a second the sender had the deposit, a working relay, and its viewer back
in a new run. It was waiting out 1.6 s of silence.

| option | result |
| --- | --- |
| Hand the deposit in at once (1c0b397c) | The seed passed. But it spends about 300 bytes just as a path is being set up, even if the disk was kept. Seed 183, a stream at the least rate, then broke `failover.rescues_stopped`. |
| Give it back to its car on the radio (chosen) | Both seeds pass, and no cellular byte is spent unless counts were lost or are not yet acknowledged. It also works with no relay: two cars that lose their disks 2 s apart in an outage were 3,795 bytes short, and are now exact. |

A car takes each such deposit in once, so that replays cost it no reports. A car of 0.5.0 ignores it.

## Seed 992000498: an answered question

The cars held deposits from an earlier outage that their purses could not pay for. The attach that went instead had no deposit, and by mistake no request for a receipt
either. So a relay that could save nothing answered as if all were well, and the car would have deposited only after 3 s. It lost its disk after 2.6.
The answer's size showed it: 93 bytes at once, where a lagging relay's receipt has 95.

## Seed 992000426: the wrong day

**Wrong guess.** The known issues said that the relay lacked evidence of the new day. It had plenty. The run steps every clock by a day five times a second, so the
attach seemed 114 days old, and only a day that ended within the last minute is moved on. A relay now also carries on the time from before such a step, for ten minutes.

Moving every old attach's answer to today lost on paper. A relay that has forgotten an attach cannot tell a replay from one that was held, and would bill a second
answer. A wrong day is the smaller error, so an attach that is held for over a minute past midnight is now among the limits.

## Seed 11200001024: a last report that was cut short

A fresh search found it. A stream at the least rate could pay for four entries in its last report, and took the oldest days. The leg that it left out was the largest, and that relay
had just lost its disk. The car lost its own 2 s later, and 600 bytes with it. Such a report now takes the largest legs, and that bill is exact.
The car still deposits nothing for the legs that are left out. That would cost every keeper a hand-in after such streams, and we did not build it.

## What had no test

| case | before | now |
| --- | --- | --- |
| 40 held attaches come newest first, eight in every 5 s | 20 answers | 4 |
| A queue that only we use drops its oldest, within 60 s of a missing stamp | all 252 datagrams billed, though some were dropped | exact |
| Arrivals fill the radio's socket while its queue drops a packet | 3 counted for 2, in one of two runs | 2 |

For the queue we first planned to read the drops from its counters. They say how many went, but not which, and datagrams differ in size and payer. None of these
queues drops a packet that is alone, so leaving it one needs no inference. That costs a reading of the queue for each datagram, and only behind such a driver.
We did not measure that at a busy relay, and this kernel has no `fq_codel`.

The radio's outlets had to follow its socket in three things: no looping back of multicast, fragments, and binding to the link that the fence gives.

## What stays

- A lone viewer's last 152 bytes at its dead relay. Some last datagram always goes unreported, but a car could send it elsewhere. It would then try its likeliest relay
  less often, so we left it as a known bug.
- Seed 820000800, with thin streams, lacks 384 bytes that a relay with a full disk sent to a car as it restarted. The relay lived two more seconds, and could have told the
  car's next run. That needs a new field in replies, so it is a known bug.
- Relays of 0.5.0 answer every held attach. No car can mend that and still attach after a long outage.
- Seeds 810001175, 810002407, 11100001981 and 11200001148 of the search are short by 24,939, 470, 499 and 208 bytes. In each, the radio was blacked out from before a deposit of those
  bytes was due until their car was killed. The car's disk went back, and the relay was dead, or was cut off and then emptied. No count was left anywhere.
  The limits had spoken of all of a stream's cars, and now speak of those that hear the car. The checker still fails such seeds.
- In seeds 11200001822 and 11200001979 a relay answered a held attach under the day before. One had started 3 ms earlier, and the other was alone and had restarted. Neither had
  heard another clock, so a delay looked like an error of its own. That was already a limit.
- Seed 840000369 lacks 3,680 bytes of one sender. Its lone relay lost power and then paused, and 2.4 s later the car's disk went back. Throughout, a burst lost 86% of
  its datagrams, so its four deposits had an even chance of all being lost. Deposits are not recorded, so that last step is inferred. Repeating each four times would leave
  one chance in ten, for four times the airtime and signature checks whenever a metro's relays fail. We did not try it.
- Seeds 830000053, 830000812, 840002607 and 10000100166 seemed to put up to 4 kB of uplinks on the wrong day. That was a misreading: the checker's figure for a day is an upper bound, and
  only the downlinks passed it, by one to four answers of 93 bytes. Each relay had restarted while the attaches were held. Three had heard no other clock since. The first had peers, and we did not trace it further.

## The search

| build | seeds | `ledger` | `budget`, `once`, `late_sent`, `frames` |
| --- | --- | --- | --- |
| before these changes | 3,000 from 11100000000 | 1 | 0 |
| with all but the last report's order | 2,000 from 11200000000 | 4, of which that order mended one | 0 |

All five are named above. They are too few to show a change in the rate.
