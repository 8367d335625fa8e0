# Every byte has a second count

**Decision.** Every attach and try proves itself, and has its car's running total. No byte is ever given a new day. A car that relays do not
answer leaves its signed counts with the other cars of its streams. A car tells each acknowledged total once more a day later.

[counts-until-saved.md](counts-until-saved.md) has since changed when a car deposits, and mended the seeds that fail here.

This replaces the re-dating in [usage-dates.md](usage-dates.md), and what [K5](bugs/K5-one-end-forgets.md) and
[checker-2](bugs/checker-2-every-count-lost.md) left open.

## The problem

Between two and four seeds in 1,000 broke `ledger.incomplete`. We listed the unbilled datagrams of seven. In each, a car went back to an older disk.

| seed | short by | what was missing |
| --- | --- | --- |
| 660001771, 660003083 | 255, 1,165 | tries at relays that had not seated the receiver |
| 660002790 | 445 | probes and tries at a relay that had restarted |
| 660001057 | 997 | a receiver's unseated tries, and its own attaches to relays that were dead or had a full disk |
| 660000040, 660002838, 660003287 | 1,044, 624, 2,080 | a sender's attaches to dead relays, while no other was in reach |

All seven now pass, with the checker's rule for completeness unchanged. We built the parts together, so we know their separate gains only from
the tests that each has.

## The parts

**Tries.** A try names its sender, its run and its count, in 10 to 16 bytes. The relay saves that total under the car's run. So it needs no
memory of what it has seen: a replay merges, and one try that arrives makes up for all before it. A relay's own entry for each try lost on
paper, since a replay after a restart would be billed again. A total waits 200 ms for an invitation, so that an ordinary try adds no row.

Relays of 0.5.0 keep no waiting try of over 48 bytes, so a car leaves the origin out once such a relay has brought it an answer.

**Dates.** An undated attach is counted and answered as undated. That also mends half of [J4](bugs/J4-replayed-attach.md): a replay after a
lost disk now merges. Cars of 0.5.0 still re-date, and would be billed twice, so a relay goes by a flag. Counts of frames still wait for a date,
since no datagram names theirs.

**Deposits.** We began by believing that uplinks to dead relays were beyond software, because every machine that had a count had lost it. That
was wrong: in the kept test, the receiver was alive and in radio range. What remains beyond software is the loss of the relay and of every car of the stream.

| when to deposit | why not, or why |
| --- | --- |
| always, once a second | not built: a signature and three checks a second in every car, and airtime on full channels |
| **after 850 ms without an answer, or 3 s without an acknowledgement** | a working path takes less, even at a busy relay. Bytes under 3 s old are lost if their car and a lone relay both forget them, as in seeds 772000932 and 772001335 |

A keeper first waited for an acknowledgement of its own before it handed a deposit in. One seed in ten of the test ended before that, so it now
waits only for an answer.

**A day later.** On real processes, a ledger whose disks were all put back to before a drive regained that drive's bill to the byte. The same totals
told again changed nothing in the closed day.

**Streams without repairs.** Their viewers kept a copy of the relay's count for each question, 720 an hour. A report after each question mended
that, but a thin stream may spend only what it needs to hear of revocations. So a car keeps four copies for each leg, and reports only past 512
entries. Once thin streams asked too, six of 1,500 seeds were short by such handshakes. Attaches that carry counts after a fault mend three.
Two more showed that no timer wakes a thin sender, so it seldom asked a relay or deposited. It now does both as it sends. Seed 772001297 is still short.

## What it costs, and what failed

| simulated, fresh seeds | missed frames, 0.5.0 and now | upkeep, 0.5.0 and now |
| --- | --- | --- |
| street, 8 seeds | 6.149%, 6.147% | 0.367%, 0.366% |
| handoff, 4 seeds | 6.554%, 6.552% | 0.486%, 0.487% |

Those builds differ by other changes too. Of 500 fresh seeds from 773000000, 0.5.0 failed one and this design none.

Longer tries used up a blind receiver's credit before an outage of 10 s was over.

| option | result |
| --- | --- |
| delete the reports on a search's last tries | a relay that did not know the car left up to 956 bytes unbilled |
| raise the credit from 2,000 to 2,350 bytes | on a road of short streams, 10 of 800 seeds broke a promise, against 3 with 2,000 and 2 in 0.5.0. Those that we read had waited on a free channel. We did not find out why |
| **send those reports only to a relay that has answered a try, and begin to spare after 15 tries** | every test holds with the old credit |

## Search-4 stays

We had hoped that it would go with the re-dating, but that only made it show more often. A car whose clock has just stepped gets a reading that
agrees with its old time. The right day is the old one if only its own clock went wrong, and the new one if both stepped, or if its own was put right.
It cannot tell these apart without waiting, and repairs never wait for a date. So undated is the only answer that is never wrong, and the checker
now allows it in the second after a step. Seed 660003800 passes for that reason alone.

## Another fleet's totals

The check from outside moved two cars from a trial fleet to a new one, with their data folders. A day later they retold the trial's totals, and the
new ledger billed 90,141 bytes for 3,299. The file now names the fleet's root key. The first fix passed its unit test and still failed on real
processes, because a car's parts were made before its context had the fleet's keys. The context is now whole first, and a test goes through a whole car.
