# One relay for each stream, and one state machine

**Decision.** A stream has one relay, which its sender chooses.

**Status.** It is replaced by [the simple sender](simple-sender.md), and then by [two relays](two-relays.md).

## The problem

[Staying attached](staying-attached.md) had grown a rule for each failing seed: five classes, with their states in flags and timestamps.
Holes remained that the search had never drawn.

- A relay sent downlinks to the session that was proved last, so one held datagram stopped repairs for good. That was mended first (ad7d704).
- Heartbeats could eat the credit that a probe needed, for up to 67 s.
- A relay that ran for 20 ms in every 220 answered often enough never to be left.
- Every relay pinged every other ten times a second, and a failover was told to all.

## The two shapes

**Each car at its own relay** is the first release's shape, with a directory, forwarding and announcements. It was measured as it stood at
e68827f, the last commit that has it. It was not rebuilt on the cheaper attach, which would have saved it about 0.03 points of upkeep.

**One relay for each stream** is 5cc0c7b. The sender chooses and names it, and receivers follow. Relays know nothing of each other's cars.

Both ran under `sim` on seed 7001. The chained city is `city-chain` cut to 9 sites and 300 cars, and `flood` ran for 22 s.

| own relay, then one relay | missed % | upkeep % | backhaul, MB | worst failover, ms |
| --- | --- | --- | --- | --- |
| `handoff`, 30 s | 6.38, 6.36 | 0.60, 0.57 | 21.6, 12.8 | |
| the same, standing still | 6.12, 6.07 | 0.47, 0.42 | 14.4, 12.8 | |
| the same, with a backhaul of 10 ms | 7.39, **6.86** | 0.60, 0.58 | 20.9, 12.9 | |
| `faults` | 7.49, 7.41 | 0.56, 0.50 | 31.0, 20.2 | 897, 957 |
| `flood` | 15.28, 15.29 | **0.70**, 0.77 | 8.5, 8.3 | |
| the chained city | 8.94, 8.94 | **0.44**, 0.53 | 26.0, 14.1 | 917, 843 |
| a stuttering relay's convoys (control: 1.3) | 7.22, **1.84** | 0.24, 0.15 | 3.2, 3.0 | 1,199, 911 |

We kept one relay. It misses no more anywhere, and less on a slow backhaul. It has no directory, and a cut between relays no longer
touches repairs. It loses on upkeep in chains, where one heartbeat used to serve four streams and each stream now proves its own path.

Its one real limit is that a stream's cars must reach a relay in common. Cars within radio range are in the same or touching cells, so
they always have several. The checker still counts a path through two relays as a path, so a seed that needed one would fail.

## Reaching a relay

The cellular leg is authenticated and not secret, so ephemeral keys bought nothing. Car and relay now derive a lasting secret from their
own keys, and a relay that has met the car does no public-key work.

| bytes, with IPv4 headers | before | now |
| --- | --- | --- |
| a first attach, until the car can be sent to | 481 | 290, and the first probe does the rest |
| to a relay that knows the car | 481 | 148 |
| a try at a dead relay | 355, or a knock of 86 | the same 290 or 148, since the answer is paid for ahead |

Designs that we dropped on paper:

- **No round trip at all.** A restarted relay would have the same keys, so it would honour a recorded grant again and repeat its nonces.
  The relay's salt costs one round trip and ends both.
- **Tickets that any relay can open** need a secret that all relays share, so one stolen relay would open the city.
- **"Send me your credential."** That answer cannot be billed to anyone, which is what put knocks outside the ledger. So a relay stays silent,
  and the sender, which goes on earning, introduces its blind receivers.

## What the search found in the new design

| seeds failing on the path | cause | rule |
| --- | --- | --- |
| 11 of 1,000 | a stream born in a burst shrank its frames at once, earned 90 bytes a frame, and spent those on calls to receivers that had no credit to answer | frames shrink only once the path is funded; a call that the direct link could carry gives way to credit |
| 4 of 500 | a relay slower than the 80 ms wait was declared dead, answered, and was taken again, for ever. Each turn cancelled the move away from it | the wait follows the last round trip |
| 7 of 700 | the only good relay was still shunned for an earlier fault; or a relay fell silent again and again | when the relay in use fails, the one that failed longest ago is tried again; a second silence is the relay's fault |
| 1 of 16 on `faults`, in 2,066 ms | in a deep burst a receiver's many requests get through where the sender's one notice does not. The sender did not think it blind, and so did not introduce it | every call introduces |
| 3 of 3,000 | with one receiver, a slow relay was only timed at the next probe; two were short of bytes | a late probe has the relay timed at once |
| 6 of 2,500, from seed 40,001 | five failovers of 2.1 to 2.7 s, and one stream with no repairs after the faults | see the next section |

## Short of bytes, or on a slow relay

We traced some twenty failing seeds and near misses of over 1.5 s, message by message. The rules are in af1e685 and 8c268dc.

| seed | cause | rule |
| --- | --- | --- |
| 41451, 41831 | every sum for upkeep assumed 28 bytes of headers. With 100, a search costs twice as much, and credit ran out after three tries | the sums grow with the headers |
| 41230 | a killed receiver was lent 9,000 bytes that it never heard of, and called at 4.6 kB a second, which no forecast held. Repairs took the rest. When it came back, the sender kept all 1,200 bytes that were left | calls to the unheard are forecast; the more a receiver holds, the more the sender keeps; one that cannot probe gets half of what there is |
| 40758, 9200806 | a poor, blind receiver spent its last tries in 240 ms, before its sender had introduced it anywhere | it makes those tries late, without the credential, and asks nothing else |
| 42209 | the only quick relay had just been paused, called itself unfit for 2 s, and was refused by a sender whose own took 300 ms | while the relay in use is too slow, any that answers clearly sooner is taken, whenever it answers |
| 52891, 54016, 9203952 | relays were tried 240 ms apart, and one try lost to a handoff barred a relay for 880 ms | 80 ms apart; a lost try is soon made again |
| 61470, 63647 | tries went through sessions, or without credentials, that a restarted relay no longer had | only a car with nothing wrong leaves the credential out; an ignored session is replaced |
| 70901, 74886 | at 1 Mbps the market's price stayed under that of one packet for seconds | a receiver is owed one cheap repair every 2 s |
| 72416 | **the cap was broken.** A gap of six frames is exactly 200 ms, and a fast clock read it as more. The sender began a new budget in what was still one stream | the limit allows for drift |
| `faults` 8510, 8513 | a receiver left the search to its sender for 600 ms, and a burst took the news | only for as long as it keeps hearing that the sender searches |

**The search is still not clean.** At 8c268dc, 7 of 8,000 fresh seeds fail (from 200,001), all with failovers of 2.1 to 3.4 s. At 2ce79e0, 15 of the
same seeds did. The worst failover on `faults` is 729 to 898 ms on seeds 8701 to 8716. Upkeep on `handoff` is 0.571 to 0.578%.
In 30 s of seed 7001, `street` misses 6.11% and, with small frames, 4.97%, against 6.13 and 4.97% before.

Two things cost frames and were dropped. Lending half of what there is from a stream's first moment took `street` from 6.13 to 6.15%, so it
waits 480 ms. Half as much credit again for every receiver took it from 6.11 to 6.18%, and mended one failing seed of ten.

**Not mended.** A receiver that goes blind in its stream's first second holds about 1,000 bytes, which is four tries. If the relays that it
tries stay down for longer than those last, it has no path until the direct link returns (70836, 75796). We have no proof that the cap
forbids this: the sender has the bytes by then, but no way to hand them over. Several slow relays at once can still take just over 2 s
(63477, 70132, 70844), since noticing takes up to a second. The path has grown to about 1,450 lines.

## A search of 100,000 seeds

76 seeds, from 1,000,000 on, had a failover of 2.0 to 6.9 s. The commonest cause was in a stream's first two seconds, with the direct link working.
The relay restarted, and a receiver with little credit left its credential out, so the relay stayed silent. The sender was too short of bytes to
introduce it. The receiver then waited 1.2 s, a gap reckoned while it was poor, although credit kept coming (1043935, 1033696).

Now a receiver whose credit can be renewed sends its credential, and tries the relay that its sender names every 240 ms.

| rule | of the 76, still failing |
| --- | --- |
| the credential alone | 45 |
| **that, and the named relay every 240 ms** | 44 |
| that, but tried only after 240 ms with no other try, and restarting the round | 38 |
| the last, and a slow spell counted from the question, not its answer | 31 |

The 76 flatter any change, since most miss by little. We left out the last two rows: one spends a poor receiver's credit at full speed, and the
other makes a spike look more like a slow relay. The second rule stays because in its test the way back took 1.1 s without it, and under 0.8 s with it.
Of 4,000 fresh seeds from 2,300,000, 3 failed before and 2 after, which is too few to measure a gain. Upkeep on `handoff` stays at 0.584%.

**Not mended.** In the longest (1089367, 6.9 s), a receiver went blind with 493 bytes of credit, and with 100-byte headers an attach and a probe cost
more. In 1025071 (5.0 s) it spent its first 1,352 bytes on two attaches and two probes, and went blind with 244. Both had no path until the direct
link returned. Of the 44, 15 begin with a lagging relay. It takes a probe and 360 ms more to judge one, and as long again if the next lags too (1065752).

## A turn for each relay

Of 100,000 seeds from 3,000,000, 66 still had a failover of 2.0 to 4.5 s. We traced 17 message by message, with each car's bytes beside
every send, and some forty more on the way. Ordinary seeds fail too seldom to compare two rules. So we drew harsher ones in a copy of the
search, with thin young streams, early blackouts and clustered faults, and kept the few hundred that took over 1.2 s.

The path had five timers for asking, trying, moving and retrying, each with its own exceptions. Now each end says when each relay is next
due, and the one due first is tried (b5bd515, 48dae28, 991f66e, 04bb368).

| cause | seeds | rule |
| --- | --- | --- |
| a young stream's sender kept 2,300 bytes while its receivers went blind with 600 | 3039964, 1089367 | the sender goes on earning, so it keeps one attach until they hold plenty |
| receivers spent their first bytes on attaching and on probes in quick succession | 3047720 | the first attach waits up to 840 ms for a reserve; a probe out of turn stands for the next; reports wait |
| a poor sender dropped answers and greetings, and the receiver paid to ask again | 3032182, 3044217 | what cannot be paid for waits for the next frame |
| a blind receiver waited 360 ms or more between tries, left its credential out, and got there before the introduction | 3023196, 3044456 | one quick round with the credential, then even spacing; the sender is at every relay within a round |
| slow relays were judged one after another, or moved to for being the sender's own | 3044163, 3034914 | a slow relay is raced against all the others at once, which cancels the car's own delay |
| in a chain, another stream's message carried the relay's answer, so this one never timed it | 3040637 | every path of a car sees every delivery |

| | before | after |
| --- | --- | --- |
| the 66 and two older seeds, failing | 68 | 3 |
| fresh seeds with a failover over 2 s | 5 of 8,000 from 4,000,000 | 2 of 27,000 from 4,500,000 |
| upkeep on `handoff`, plain and with small frames | 0.587 and 0.624% in 30 s | 0.550% in 30 s; 0.535 and 0.567% in 120 s |
| missed on `street`, 30 s of seed 7001 | 6.13% | 6.12% |
| worst failover on `faults` | 698 to 938 ms | 745 to 956 ms, seeds 8761 to 8776 |

The choices, by how many of 260 harsh seeds took over 2 s and over 1.4 s. Each was a constant changed in a working copy, and has no commit. The
set was picked for being slow under the first row, which flatters the others.

| choice | over 2 s | over 1.4 s |
| --- | --- | --- |
| a poor receiver waits for its introduction | 22 | 128 |
| **its first tries carry the credential** | 15 | 84 |
| **that, and a blind receiver probes no more often than others** | 11 | 83 |
| that, with no wait before the first attach | 19 | 87 |
| that, with the sender keeping 1,200 bytes as before | 14 | 87 |
| **that, with the sender keeping 250** | 7 | 68 |

We meant to drop introductions altogether, but a blind receiver's credit then did not outlast six seconds with no relay, so later rounds still use
them. Holding back enough credit to try every relay without the credential (23bfdad) failed 9 of 398 against 7, and was removed.

Two of our savings cost time on `faults`. Without a blind receiver's extra probes its sender noticed a dead relay 300 ms later, so the sender
now asks a silent relay itself. And a quick first round left a blind receiver's later tries in a bunch, with 900 ms of silence after it. On the way,
three of 47 seeds of `faults` took 1.0 to 1.4 s, each just after all relays had returned. We mended what each showed, but the margin is thin.

**Not mended.** A receiver that goes blind with three tries' worth of credit, while most relays are down for longer than those last, has no path
until the direct link returns (3006371, 3074445, 3087390). Nor has one that hears only a welcome, which lends a third of one frame's earnings in case
others join (4510239). The promise excuses these only below 2,600 bytes a receiver, whatever the headers, and we have no proof that the cap forbids more.

## The last few tries

We traced six seeds in which a blind receiver ran dry although its stream had earned enough.

| cause | seeds | rule | failover, before and after |
| --- | --- | --- | --- |
| a repeated welcome carried the credit of the first, and the notices that had lent more came before their key | 4510239, 14003407 | a joining car keeps the newest notice | 3.5 and 6.0 s; 0.6 s |
| a lone receiver was lent a seventh of the earnings, as if there were three | 3087390 | the share follows their number | 4.0 s; 1.3 s |
| with 100-byte headers we overrated a try's cost, and spent one on the relay that the sender had just left | 4519576 | costs count the real headers, and that relay is tried after the others | 5.4 s; 1.6 s |
| the quick round took the last try while every relay was down | 3006371 | it stops one try short | 3.1 s; 1.3 s |

**The gain elsewhere is small.** Of 12,000 fresh harsh seeds, 28 took over 2 s before and 24 after, which is within chance. Most of those that we traced
have 1 Mbps and 100-byte headers, where 2,600 bytes buy five tries and the sender needs some too. 3074445 is not mended (2.7 s). Stopping one try short
has a price: of 207 slow harsh seeds, 21 took over 2 s with it or without, but 174 took over 1.4 s against 162.

These were tried in a working copy, and have no commit. A welcome of up to 2,600 bytes changed nothing, since a young stream has not earned that.
Stopping the quick round at 1,000 bytes mended 3074445, but failed 25 of the 207 against 21. Ending a last try with a heartbeat, which is cheaper than a probe,
failed 29 against 25. A notice straight after each welcome failed 17 against 21. We left it out: the set flatters any change, and a replayed join would draw a notice.

`faults` takes 748 to 956 ms on seeds 8761 to 8776. Of 8801 to 8808, 8805 takes 1,035 ms with or without these rules, because a spike of 242 ms falls in its failover.

## Acknowledgements that a car never stayed for

An acknowledgement rides on the session's next downlink, so a car with two reports unanswered reports at once to a new relay. Two seeds showed gaps in that.
In 8001322 the rule asked for more credit than a 1 Mbps receiver holds. In 7003813 the car attached to the same relay again, which loses the acknowledgement
just as a move does. The rule now applies to any new session, and keeps only the reserve that every report keeps. Both seeds pass, and upkeep on `handoff`
stays at 0.551% (30 s of seed 7001). Of 6,000 seeds from 7,000,000, one still fails: 7002573 takes 2,030 ms to fail over, as it did before these two changes.

## How often to probe

| probe every | worst failover on `faults` | seeds over 1 s | upkeep on `handoff` |
| --- | --- | --- | --- |
| 660 ms | 843 to 1,015 ms | 2 of 8 | 0.569% |
| **600 ms**, with less in each probe and the sender's tries 40 ms apart | 660 to 1,135 ms | 2 of 32 | 0.571 to 0.577% |

Reports on every third probe, not every second, would have saved 0.005 points. But 10 of 1,200 seeds then went without an acknowledgement
for the search's last 4.5 s, so that was undone.

With one convoy a site, a relay sent 224 kB to the others in a run of 6 s at 60 sites, and 169 kB at 600. That run took 65 CPU-seconds.

## Our own mistakes

- We reckoned a try at a dead relay at its 76 bytes going up. But an answer that does not come may still have been sent and billed, so it
  costs twice that, and a blind receiver's credit ran out in 4.5 s. It now spreads what is left ever thinner.
- Every car first searched at full speed. With all relays down at 1 Mbps that spent more than the stream earned. Receivers that hear their
  sender now leave the search to it.
- We expected riding reports on probes to halve the upkeep. Heartbeats did fall from 0.19% to 0.05%, but probes must come more often when they
  are the only sign of life, and they carry more.

## What was missed

**Upkeep of 0.3%.** A probe's four legs cost 148 bytes in IP headers, first bytes and stream names alone, and 360 with tags and counters.
Three receivers proving their path within a second of any fault cannot cost less than about 0.35%, before any handoff.

**A search with no failing seed.** See above.

**A worst failover of 600 ms.** A fault that the stream does not feel is only over, by the promise's measure, at the next probe.

**900 lines.** The first redesign left about 1,380 where there had been 1,565, and 22 named constants where there had been about 48. The
mending since has brought `src/car/path` to about 1,580, of which 500 are sessions, reports and round trips. The relay lost its
directory, 280 lines, and most of its forwarding.
