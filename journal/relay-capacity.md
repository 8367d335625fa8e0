# What limits a relay's core

**Decision.** A relay's bottlenecks are removed in the order in which a real load shows them, with coturn as the yardstick.

**Status.** [Workers](relay-workers.md) replace it on a machine with several cores.

## The problem

One core should carry 10,000 cars with a p99 hold under 1 ms, shed load beyond that, match coturn on ordinary repairs and double it on whole
frames. `bench/relay` measures this on a real relay process. The first round's figures were taken on a shared machine at a load average of 30 to 80,
where a bare forwarder moved about 135,000 datagrams a CPU-second; a quiet one of the same kind had moved 240,000. Single runs varied by 20%
and more, so only alternated runs and profiles were believed. The current figures are in docs/benchmarks.md.

## Getting the load right

The first mix was a guess, and too heavy on heartbeats. Counted from the records of `site`, a convoy sends each second 7.7 heartbeats, 3.5
of them with a report, 4.8 probes and answers, 13.2 uploads in 8.9 bursts, and 1.6 releases.

The generator first waited on its sockets with epoll. On loopback the relay then pays for waking it: 8% of the relay's core, which a real
network would not charge. A spinning generator showed nothing above the noise. It now reads each socket 5 ms after something is expected
there, and takes the arrival time from the kernel's stamp.

The first flood multiplied the probes along with the repairs. Real cars probe once a second whatever the loss, so it now multiplies repairs
only. That makes it easier: with probes multiplied by four too, the relay delivered no repairs even after step 2 below.

## The bottlenecks, in the order found

| step | what was seen | change | result |
| --- | --- | --- | --- |
| 1 | Past capacity the queue stood at 20 ms, the life of a grant. Repairs were sealed, then thrown away at the send. At four times the load none was delivered, no report was saved, and 18% of heartbeats were lost | Drop grants before checking their tags while the queue stands, and send after every batch (34ad710) | In some runs the hold fell to 4 ms. In others nothing changed |
| 2 | The shedding was blamed, wrongly. The socket took a preemption between two clock readings for a step of the wall clock, and then reported every arrival as "now" until it was next empty, which under overload is never | Read the clocks again if they were far apart (57db94d). Shed releases with their uploads (e603650) | At eight times the repairs: hold under 6 ms, all heartbeats answered, all reports saved |
| 3 | On whole frames the allocator took 25% of the core: 1,232 bytes is just over the limit of glibc's quick path | Reuse the buffers (6827e10) | The allocator left the profile. The rate did not move beyond the noise |
| 4 | The cache took about 15%: a hash erase for each packet, and repairs written into the cold buffers that it gave back | Two generations, each one block of bytes, dropped whole (2be3228) | Merged frames: 232, 233, 247 thousand a CPU-second before; 280, 269, 287 after. Single packets: 0 to 4% |

Each frame has a patience of 1 to 5 ms, drawn from its stream and number. One threshold for all would have been simpler, but the queue
hovers at the threshold, so it would cut frames in half, and half a frame is worth nothing. As first written, two late datagrams 50 ms apart
counted as a standing queue, so a quiet relay on a busy machine could have shed. It now also takes 1,000 in a row (9467c03).

## Polling, which lost at first

Waking for each datagram looked like the main cost at moderate load, so a busy relay was made to read its socket on a 200 µs timer
(aaf8b50, removed in 3ed59a5). Three alternated runs each:

| load | waking: of the core, median hold | polling |
| --- | --- | --- |
| 30,000 single packets a second | 58 to 64%, 0.10 ms | 60 to 64%, 0.25 ms |
| 60,000 | 80 to 96%, 0.15 ms | 75 to 80%, 0.27 ms |
| 5,000 cars | 54 to 65%, 0.09 ms | 56 to 65%, 0.24 ms |

That showed no gain: the cost is in sending, and near capacity batches form by themselves. But the noise was larger than the gain could be.

## A second round, on quieter machines

Two virtual machines were used. On the faster, the unchanged relay carried 10,000 cars on 55% of a core with a p99 hold of 0.3 ms. On the
slower it took 86%, and held for 2.2 ms. Each machine's speed also drifted by a quarter within minutes, with its host's other work.

| what was seen | change | result |
| --- | --- | --- |
| A system call to re-arm the wait after each read | [The loop on epoll](event-loop.md) (67a8723) | About a tenth at 30,000 packets a second |
| Numbering each IPv4 datagram took 2.5% of the relay's time | Forbid fragments until a path proves too narrow (c742f1b) | Too small to time |
| At 10,000 cars each datagram waited for memory at a table, a session, a key and an account in turn | Fetch each link for the whole batch first (aea7afa) | The relay's own code and its cipher fell from 20 to 11% of the core, in one pair of profiles |
| That also fetched the keys of grants about to be shed | Leave those out (dbaeefa) | At 16 times the repairs, 109,000 delivered a second became 147,000, in one pair |
| Frames were read and sent in pieces, mixed with one another | Gather sends by address, and pace a busy relay's reads (9e69b7b) | Below |
| Where the emulator shares its cores, a woken relay waited for them | Ask the scheduler for its shortest slice (e819ead) | `flood` on three cores: 1.3 to 1.9 ms became 0.8 to 0.9 |

Pacing is polling again, with a wait that shrinks as the work grows, so that the two together aim at a fixed hold. The variants ran side by
side on the slower machine, and all but the first two columns have the changes above it. Medians of six runs, and of ten for the cars:

| share of the core; hold p50 / p99, ms | before | coturn | no pacing | aiming at 350 µs | at 500 µs |
| --- | --- | --- | --- | --- | --- |
| 30,000 single packets a second | 53%; 0.06 / 0.16 | 45% | 49%; 0.06 / 0.16 | 45%; 0.23 / 0.43 | 41%; 0.30 / 0.56 |
| 100,000 a second in frames | 69%; 0.18 / 1.1 | 81% | 60%; 0.14 / 0.51 | 53%; 0.31 / 0.64 | 54%; 0.39 / 0.79 |
| 10,000 cars | | | 91%; 0.16 / 1.9 | | 87%; 0.39 / 1.8 |

We kept 500 µs. It buys a tenth or so of the core with a quarter of a millisecond of hold, and only above 20,000 datagrams a second, which
is four times a site's usual load. With cores to spare it raises the p99 hold of `flood` from 0.43 to 0.61 ms, and the missed frames did not rise.

Before and after, one relay at a time on the slower machine, alternately. Three runs each, and six for ordinary traffic:

| | b64ca6a | e819ead | coturn |
| --- | --- | --- | --- |
| 10,000 cars: share of the core | 86% (83 to 93) | 77% (71 to 96) | |
| their p99 hold, ms | 2.2 (1.3 to 5.7) | 2.7 (1.2 to 5.2) | |
| eight times the repairs: thousands delivered a second | 30 (19 to 36) | 58 (38 to 59) | |
| thousands a CPU-second: single packets, 30,000 a second | 57 (49 to 58) | 62 (57 to 68) | 68 (60 to 68) |
| single packets, 100,000 | 106 (94 to 110) | 111 (94 to 131) | 123 (106 to 125) |
| frames | 107 (103 to 150) | 190 (142 to 209) | 135 (116 to 147) |
| frames that arrive merged | 229 (198 to 283) | 222 (201 to 270) | 120 (96 to 142) |

The later commit also remembers each downlink for outages, and saves a small site's counts more often. The side-by-side runs of packets and
frames came before both.

## Wrong guesses about the tail

We blamed the ledger's thread. A trace of the scheduler at 83% of the core showed repairs waiting behind it for over 0.5 ms during 0.3% of
the time, and 2.5 ms at worst. Spacing its syncs 20 ms apart and folding fewer rows at once left the p99 at 2.0 ms against 1.8, over ten runs.
Huge pages for the heap changed nothing. The shortest slice does nothing for a core of the relay's own, and was slightly worse on a full one.

What the tail does follow is the share of the core that the same load took in that run: about 0.9 ms at 75%, and about 2 ms at 87%.

## What is left

The p99 hold at 10,000 cars is not under 1 ms on the slower machine, single packets reach 0.9 of coturn's rate, and frames 1.4 to 1.85 times.
At 10,000 cars `sendmmsg` is now over half of the relay's time, much of it loopback's delivery to the receivers. Receiving is 7%, the ledger's
thread 7%, and the relay's own code with its libraries 23%. So a large step needs a cheaper way out of the kernel, or a second core.

Not tried: io_uring, link-time optimisation, and a socket filter that sheds before the read. A flood of cars that obey the relay's word to
hold back is still unmeasured.

## Does pacing hurt the flood?

`flood` crosses the 20,000 a second at which pacing begins, and its p99 hold sits at about the 1 ms allowed. So pacing only above 50,000 was tried,
alternately, on three seeds at 200 and 50 Mbps: 1.12 ms (0.99 to 1.34) became 1.09 (0.90 to 1.41), with the same missed frames. It was not kept.

The tail is the first 300 ms instead, when 700 cars shake hands in one instant. With their starts spread over 2 s the hold is 0.83 to 0.99 ms,
and 0 to 4 cars take up a neighbour, where 5 to 190 did.

## A crowd that fails over

10,000 cars that come to one relay at once, while it serves 700, must have a path in 2 s. They took 2.7 to 5.3 s, and a quarter to a half of the
other cars' repairs were lost. All figures below are from one core of a Zen 5 virtual machine whose other 28 cores were busy. Its speed swung by
half within minutes: the same 10,000 cars took from 42 to 87% of the core.

**The roofline.** Each new car costs one signature check and one X25519 agreement, which OpenSSL 3.0 does in 64 and 25 µs at best. That is 0.9 s
for the crowd. The cars that are already in take their share of the core meanwhile, which grows to 45 or 75%, so the last gets in after 1.2 to
1.7 s on a fast core, and after twice that on a slow one. No ordering of the work can beat that. It has to be made cheaper, or done earlier.

**Why repairs were lost.** Each turn let in up to twelve cars and then read one batch of 32 datagrams, however many were waiting. The queue stood,
and the relay shed repairs to make time for handshakes.

**The generator** repeated an attach once a round of heartbeats, every 518 ms. It now repeats after 240, 480 and 960 ms, as cars do (2a1d7a0).
It was never the limit: it fell at most 16 ms behind its schedule. Its cars begin over 0.52 s, so no result can be lower than that.

| change | by itself |
| --- | --- |
| Let in one stranger at a time, and only when no datagram waits. A relay that is never idle still lets one in every 2 ms (08ccccc) | The others' repairs went from 91% delivered to 100%, and their p99 hold from 8 ms to 0.5. The crowd took 1.8 s, not 1.5 |
| Check the cars in `credentials.csv` ahead, in spare time (08ccccc) | A listed crowd has its paths after 0.54 s |
| Check signatures with libsodium (2e2285e) | 36 µs in place of 64. Two alternated pairs: 2.03 and 1.81 s became 1.77 and 1.27 |
| Keep more than 4,096 tries while their invitations queue (4a29a8c, 8b4d87e) | Lost in the noise: 1.61 and 1.75 s, against 1.41 and 2.17. Without it, a try that is pushed out waits up to 800 ms for its repeat |
| Keep each thread's HMAC context (a7d6f5b) | 0.4 µs in place of 1.1, three times for each car |

Attaches and invitations now take turns. Invitations used to go first, but an attach is useless after 250 ms, and an invitation can wait.

The list only fills a cache. A listed car is still a stranger until it shows a credential, and that is checked unless it is the very one that was
checked ahead. We thought of taking the listed credential's word for an older one with the same keys. That would have let a sender shorten its
receiver's expiry, and hidden from the relay that the car needs a renewal.

Before and after, alternately, five runs each (`bench/relay/capacity.py --only failover`):

| | the last has a path after, s | the others' repairs delivered | their p99 hold, ms |
| --- | --- | --- | --- |
| 5b1f9a0 | 2.5 (1.7 to 3.3) | 72 to 87% | 4.0 to 9.8 |
| 8b4d87e, listed | 0.54 in every run | 100% | 0.7 to 1.1 |
| 8b4d87e, strangers | 1.77 (1.69 to 1.83) | 100% | 0.6 to 0.8 |
| 81ef13f, listed, two runs | 0.54 | 100% | 1.0 to 1.1 |
| 81ef13f, strangers, two runs | **1.97 and 2.20** | 100% | 0.9 to 1.3 |

**What still misses.** Since 81ef13f a relay holds tries until their sender calls. A receiver that is seated after the reply to its invitation has gone
must therefore wait for the next call, for up to 680 ms. In a traced run all strangers were seated after about 1.55 s, and the last had a path after 1.91. A second
reply when the seats are ready would end that wait, but the sender has not paid for one.

Even without that wait, strangers need about 100 µs each on that core, and the margin is thin. In one traced run the core was at its slowest, they took 180
µs each, and a fifth were not yet in after 2 s. A crowd of 16,000 strangers takes 3 to 5 s. When 16,000 listed cars came to a slow core, they were all in
after 0.55 s, but their own traffic was then more than the core could carry, and 22% of the others' repairs were shed.

**What failed, or was not built.**

- libsodium's X25519 took 32 µs, as OpenSSL's did. libdecaf's signature check took 40 µs to libsodium's 36.
- All credentials have one signer, so tables for its key would turn a check into 64 point additions. By libdecaf's 0.12 µs for an addition and 3.3 for
  decoding a point, that is about 12 µs, and would save another quarter of a stranger's cost. It would be our own Ed25519, for a case that the
  list already covers, so it was not built. It is the next step if strangers must be faster.
- Answering first and checking the signature later would let a forger have bytes billed to any car for a while.
- A second thread does nothing for a relay that has one core.
- The larger waiting room first made its shelves on use, so forged tries took memory, and a test of floods failed. It now grows only with the
  invitations that queue, which only members can send.

## Release 0.3.0 against 0.2.0

The check for 0.3.0 found 80% of the core where 0.2.0 took 74%. Timing in turns could not resolve that here, and the machine has no cycle counters.
What worked was to run both relays on one core at once, with 4,000 cars each, so that both meet the same noise (`capacity.py --beside`). That ratio
repeats to within a hundredth or two. It put 0.3.0 at 1.04 times 0.2.0. The ledger's messages had grown by 30%.

**The roofline.** At 10,000 cars the relay reads and sends 68,000 datagrams a second each way. In profiles taken after the first two changes below,
`sendmmsg` was 49% of its time, two fifths of which is loopback's delivery to the receivers. `recvmmsg` was 8%, and sleeping and waking 5%. GCM was under 2%.
So 64% is the least that any relay on these sockets could take. The rest was the ledger's thread, at 13%, and our own code, at 23%, most of it waiting for memory.

| change | processor time, by itself |
| --- | --- |
| Fetch table entries without waiting for them, and only the keys that will be used (20719f7) | -1.5 and -3.1% |
| Pools for the ledger's entries in flight, and no allocation for a submission of one (7f93a37) | -3.9 and -3.0% |
| Rounds of 256 entries in place of 128, which halves the syncs (6685188) | -3.6 and -4.2% |
| **All three, against 0.2.0** | **0.943, 0.948 and 0.940 times** |
| Not kept: rounds of 384 | No gain in profiles at 10,000 cars, and a p99 hold of 1.4 ms where it had been 0.7 |
| Not kept: huge pages for the heap | -1.9 and -0.9%, and one run at 10,000 cars had a p99 hold of 7 ms |
| Not kept: pacing that aims at 650 µs | -1.2 and -1.5%, for 0.1 ms more hold |

The look-ahead had searched each table in order to fetch an entry, and a search waits for the very memory that it was meant to fetch. Now its
comparison of keys asks for the memory and reports no match.

Rounds of 256 gained less at 10,000 cars, about 2% by the share of the ledger's thread, and their effect on the tail was lost in the noise. The relay is
still about 1.5 times its roofline. The largest part that is ours is the ledger, which saves 13,000 entries a second because a killed relay may lose
only its last second.
