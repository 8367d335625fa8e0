# The random fault search

**Decision.** Each seed draws a small city with clusters of overlapping faults, and the checker judges it.

**Status.** It stands.

**Problem.** The named scenarios passed as soon as they ran. They have one fault at a time, and hundreds of cars to
average over.

**Choice.** Each seed draws 2 to 20 cars on 1 to 9 sites for 11 to 21 s, which takes about 0.2 CPU-seconds. Faults come in
clusters, because the bugs are in the overlaps. Three clusters are aimed at the ledger: a power cut during slow syncs, a disk
lost while other homes lag, and a disk lost between its vote and the others'. The ledger is queried five times a second, half
the time with some homes hidden, since a lost entry is soon covered by a newer total. Each seed runs in its own process, from
its own scenario file, so a crash is only one more finding.

## What it found

Of the first 400 seeds, 101 failed. About 75 of those were faults of the new demand for progress, not of the product.

| in | fault | commit |
| --- | --- | --- |
| ledger | a handshake's answer that was lost was counted by neither end, since relays billed only proved sessions. The entry now takes the handshake's name as its writer, so a replay changes nothing | cb1fa96 |
| ledger | each try of a closing report counted a reply that might never be sent. Leaving it to the relay was wrong too, after a restart; the car now counts it when it comes, and holds it | cb1fa96, 3991689 |
| ledger | repairs to a session from two moves ago were not opened, and so not counted | e65dca7 |
| ledger | a report sent just before a handoff was never acknowledged | b4c8198 |
| video | the notice of a stream's end overtook its last frame | 38730d6 |
| video | a copy of a packet, after its frame was given up, crashed the loss detector | fd1af53 |
| failover | receivers ran out of credit in blackouts; senders were lost across cuts ([staying attached](staying-attached.md)) | b4c8198 and later |
| failover | a relay that woke from a pause had forgotten a chain's quieter streams, and nothing bound them again | 8555d07 |
| checker | a repair that beat a slow original looked like a frame shown before it was whole | |

No seed showed a stale or torn frame, a second crossing, a late send, a broken cap or a lost acknowledged entry.

## Where it stands

At 1b2400b, 6 of seeds 1 to 20,000 failed, but the search then drew again any scenario in which a receiver was blind from its first
half second through a relay's fault. An [independent reading](independent-reading.md) removed that, since it hid real failures. Seeds 14782
and 17974 (failover in 2.02 and 2.07 s) were then fixed, by following a sender that has gone ahead and by trying a third relay sooner.

With those fixes 17 of the 20,000 failed: 12 on failover, one on a withheld frame and four on the ledger. The first 13 were then
[traced and mostly fixed](staying-attached.md#credit-in-a-blackout) (093b06c):

| seeds | cause | now |
| --- | --- | --- |
| 1855, 6748, 6831, 8947, 14367, 17524, 18906 | a blackout began in a stream's first 200 ms. The stream had earned enough, but had lent a seventh of it to each receiver, which spent that on heartbeats | pass |
| 7676, 17411 | a blind receiver spent its credit on requests and handshakes to dead relays | pass |
| 3389, 19498 | three or more relays failed in turn, and a chain found each out only by its timers | pass |
| 17926 | a sender woke from a pause with a new stream, and its welcome queued behind a frame that was already stale. We had blamed the clock bound | passes |

Any change to the protocol moves which seeds fail, so the counts are what matter. With these changes alone, on top of 1638c8b:

| seeds | failover over 2 s, before | after | frames, repairs or the cap |
| --- | --- | --- | --- |
| 1 to 20,000, which the fixes were made on | 12 | 2 | 0 |
| 100,001 to 120,000, run once | 9 | 1 | 0 |

Another 19 and 21 seeds leave the ledger over 0.5% off (21 of the second range did before, too), which has [its own entry](ledger-completeness.md). The search exempts nothing.

### The three that were left

**4715 and 115061: the cap forbids it.** In both, a total blackout begins before the stream's second frame, and the relay is down. A
receiver can spend only what the sender has told it of, since for all it knows the stream has ended, and the cap over a stream's life is never
excused. It cannot be called either, as no working relay knows its address. Making itself known takes a handshake and a binding, 481 bytes.

- In 4715 the one frame earned 703 bytes, and there are two receivers.
- In 115061 it earned about 535 for each of three. That is one try, and three of the five relays were down, the receivers' own among them.

At 4 Mbit/s with three receivers the gap is the first frame or two, and at 2 Mbit/s the first four. We hold the cap, and the seeds fail.

**15748: a gap in capture of exactly 200 ms.** A pause dropped five frames. In true time the stream goes on, but the sender's clock is
a few parts in a million fast, so it began a new one. Its receivers could not hear the offer for 1.7 s, and four relay faults fell in that
time. Allowing for drift would mend it, but a sender that carries on where the camera has ended a stream spends a budget that it does
not have. The doubt is resolved for the cap.

### More seeds

Seeds 20,001 to 80,000 and 200,001 to 220,000 were run for the ledger's sake, and gave seven more on promise 5.

| seed | cause | now |
| --- | --- | --- |
| 30473 | a sender woke from a pause of 254 ms and ended its stream, while the camera still held frames that continued it. Its receivers had to join again, and missed a whole frame | passes (dbba498): the last 50 ms of the wait count from when the gap is first seen |
| 38780 | a receiver short of credit spent it on handshakes to dead relays | passes (26c7426): it knocks first once another relay has answered |
| 216922 | one lost handshake to the only live relay cost a round of 1.2 s | passes (26c7426): the first two rounds are quick |
| 20243, 34838 | a blackout after one or two frames, which earned 1,408 and 1,343 bytes. Three attaches cost 1,443 | the cap forbids it |
| 37208, 52768 | relays fail in turn, and each new search tries again those that were just silent | **2.5 and 2.4 s; not the cap, and not fixed** |

Trying just-silent relays last mended the last two and broke 1705 and 12096. A second probe once bound cut failovers over 1.2 s from 90 to 77 in
3,500 denser seeds, but slowed `faults` by 10 ms. Both together failed 8 of 40,000 seeds, against 7 before. Neither was kept or committed.

At 26c7426, with the lab's checker demanding a path of sources below their floor too:

| seeds | failover over 2 s | ledger over 0.5% off | anything else |
| --- | --- | --- | --- |
| 1 to 20,000 | 2 (4715, 15748) | 19 | 0 |
| 400,001 to 420,000, run once and not traced | 4 (411661, 414547, 415510, 419755; 2.0 to 2.4 s) | 29 | 0 |

## Whole frames that were not shown

A search of 100,000 seeds from 1,000,000 found these.

| seeds | cause | now |
| --- | --- | --- |
| 1064256 | a whole frame was dropped because nothing of its reference had arrived. The reference's repair came 4 ms later | passes: it waits until its own deadline |
| 1088012, 1091033 | a sender woke from a pause and sent two frames. The second overtook the first, and was shown at once | passes: a frame that skips a number holds a place for the one before it |
| 1044136 | a receiver of a full stream restarted, and lost five offers in a row, 500 ms apart | passes: offers come at the usual rate while a receiver is silent |
| 1000585, 1008795, 1010364 | a join in a burst is repeated with its first copy's stamp, so the first clock bound is early by the time spent repeating, here about 36 ms. Until feedback and a notice both get through, the receiver takes frames that are in time for late | passes: [each copy has its own stamp](whole-frames.md). The two rules above were also made general there |

The same search broke `budget.from_start` once, in 1070927. A sender stalled, its only receiver was killed meanwhile, and on waking it paid a
newcomer's handshakes from the savings of a stream that had ended without its knowing. After a break of over 200 ms in sending, it now
spends only new earnings until an earlier receiver is heard.

## 100,000 seeds, before and after the last fixes

| | 5d9108f, from 1,000,000 | 868cbe2, from 3,000,000 |
| --- | ---: | ---: |
| seeds that failed | 109 | 72 |
| no repair path within 2 s | 76, up to 6.9 s | 66, up to 4.5 s |
| repairs did not resume | 19 | 0 |
| whole frames withheld, or a slow start | 7 | 5 |
| over the cap | 1 | 0 |
| the ledger's rules | 3, each the checker's error | 0 |
| no acknowledgement once healed | 3 | 1 |
| set aside: `cap_wins` | 40 | 39 |
| set aside: `last_second`, `still_held`, `reached_no_disk` | 9,336, 2,805, 266 | 9,311, 2,803, 288 |

No seed broke promise 1 or 2. The second search's failures were not traced. The fixes for failovers mended 32 of the 76 seeds that they were
made for, yet fresh seeds fail almost as often: the failing seeds flatter a fix. What is known to remain is a blind receiver with too little
credit to attach, and a lagging relay that takes a probe and 360 ms to judge.

## Planted bugs

`tests/sim/planted_bugs.py` patches a scratch copy, and searches until the expected clause breaks. At e65dca7:

| bug | first seed | failing seeds |
| --- | --- | --- |
| a repeated grant | 1 | 49 of 50 |
| an acknowledgement one vote short | 10 | 3 of 50 |
| a vote before the sync | 8 | 14 of 50 |
| a skipped catch-up | 1 | 6 of 50 |
| a vote counted after its disk was lost | 574 | 1 of 600 |

The last is too rare for the 200 seeds that run with the tests. The ledger's own model test covers it.

## A dark camera, again

The check from outside found a sender that was silent on cellular for 1.5 s after a failover (seed 21 at 78288e7), so a receiver had no path for 2.185 s. Its camera had
just darkened. The first mend let a window fall back on what the floor alone would have earned in it. That helps only windows that are dark from their start. One
that began in the light had spent its room on repairs, counting on the floor for the rest, and lost the failover's reserve within half a second. The rule is now
general: for upkeep, a window keeps the most that the floor promised it at any of its frames. That is just what both checkers excuse. A window that holds
a frame which we made small has no such excuse, and nor has the stream's life, so there the cap can still starve the path.

## What a seed costs

A seed takes 0.41 s of CPU, over 2,500 seeds. So 100,000 take about 12 hours of one core, or 22 minutes of 32. The profile is flat: the relays' ledgers take 27%, the cars 14%, the heap 14%, ciphers 12%,
the lab 10% and the checker 1.5%, and no function takes over 4%. Nearly all of that is the product that is being tested, so we cut nothing.

## Fresh seeds after the new queue and join

Of 3,000 seeds from 883000000 on, at 4938d1c6, 8 failed, and none of those was unavoidable. The repair path was still the old one.

| seeds | clause | cause |
| --- | --- | --- |
| 883002785 | `incomplete` | a thin stream's attach reached a dead relay, and its car lost its disk 1.7 s later without having asked another |
| 883001907 | `wrong_day` | the answer to an attach that a modem had held over midnight was billed under the attach's day |
| 883000649, 883002013 | `rescues_stopped`, `no_rescues` | narrowed streams on a channel without turns; not traced further |
| 883002403, 883002727 | `stream_did_not_start` | key frames of 50 packets or more collide on a road |
| 883001161 | `no_path_before_joining` | the viewer heard no offer for 2 s, joined at the first, and then lost an answer |
| 883001599 | `no_repair_path` | 2,122 ms after a relay began to drop repairs |
