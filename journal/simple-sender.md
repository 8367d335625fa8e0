# A least rate, and a simple sender

**Decision.** A stream under 0.5 Mbps over IPv4 has no repair path. Above that, the sender's relay is in one of six troubles or none, and in any trouble
the sender tries the other relays at a fixed pace. No timer depends on income.

**Status.** The least rate stands. The troubles and the search are replaced by [two relays](two-relays.md).

## The problem

A repair path costs about 1.1 kB a second, and a failover 1.7 kB or more, at any video rate. At 0.25 Mbps a stream earns 2.5 kB a second. Three designs had
tried to serve such streams, with savings tests, rounds that stretched, credit that was recalled, and `Hunger`. The sender had 860 lines, and thin streams
were still over half of the fault search's failures. No rule can spend what is not earned.

The least rate is the one that earns a search at full pace: an attach and its answer are 290 bytes, and one every 60 ms is 5 kB a second.
[The protocol](../docs/development/protocol.md#the-repair-path) adds up the longest failovers from there.

## What each rule is for

We began with the barest sender, and added a rule only when a measurement or a test asked for it. The stress set is 1,500 of the search's seeds, with
every source at the least rate and no shared channels; about 1,240 of them have faults.

| rule | without it |
| --- | --- |
| A silent relay is called again with each try | 170 needless failovers on `street` for 17, and 0.02 points. A try that is sent after a spike beats a call that is still in it |
| A race must leave enough for the receivers' seats | 11 of the stress set failed, not 5, or 2 once the sum was halved. Tries are cheaper than the call with the credentials, so they starved it |
| The old relay serves until the receivers have come | a draining relay and a handoff cost frames |
| A missing repair starts a race at once | a dead relay cost two to four more frames |
| An unfit relay is left for any other, however slow | with legs of 3 to 40 ms no rival was "in time", and a relay that dropped repairs was kept for 2.3 s |
| A slow winner gets 200 ms before it is raced | the stream went straight back to the relay that dropped its repairs |
| A receiver that is astray is looked for before the stream moves | not measured: a receiver that has driven off would move the others for 15 s |
| Receivers take turns at the first notice | on a shared channel only the first had credit |
| Credit that lapsing receivers hold is not lent again | a receiver that rejoined often left a stream at the least rate with no path for 8.5 s |
| Beyond their half, receivers' credit waits for the sender's failover | a young stream waited 0.8 s to pay for its seats |

Lending a young stream's receivers a third, not half, shortened the stress set's failovers (21 over 1.2 s, for 39). It also doubled the cases in which the cap
wins, so we left it.

| seed 701, before and after | missed, % | upkeep, % | slowest failover, ms |
| --- | --- | --- | --- |
| `street` | 6.28, 6.28 | 0.218, 0.218 | |
| `handoff` | 6.55, 6.55 | 0.310, 0.306 | |
| `faults` | 7.39, 7.38 | 0.281, 0.279 | 859, 859 |

## Sharing a thin budget

We expected `Hunger` to go altogether. But near the least rate the market's price is under that of one packet, and with nothing in its place 2 of the stress
set had no rescues. What is left is one function, `Granter::weigh_misses`. Strict turns were worse than none: the receiver whose turn it was asked for two
packets at a poor chance, and the others waited. Rescues at any price without a pause emptied each window early, and then none could be bought for 3 s.

## Keeping something in hand

About 7,700 fresh seeds then failed 18 times, and ten of those were the path's. Most were streams that had spent or lent everything too early.

| rule | without it |
| --- | --- |
| Three receivers at the least rate hold 1,300 bytes each, not 2,000 | 4 of 700 seeds from 91000000 failed with every source at the least rate, for 1. Eight runs each of the two worst scenarios had 271 violations, for 98 |
| A notice for a receiver without a path also goes ahead of a frame | a swamped radio dropped every notice behind its frame, and the receiver had no credit (95002093) |
| After 1 s, a search for a receiver that is astray spends only what is spare | two deaf receivers emptied the window, and the next failover took 3.2 s (89000690) |
| A narrowed stream's windows keep up to 3 kB a second for rescues | a 4 Mbps stream got no repair for seconds (90000744). The evidence is thin: 48 runs of four hard scenarios failed 5 times without it, and 6 with it |
| An overdue rescue goes before a narrowing that is still to come | a stream refused every repair for seconds with 26 kB in hand (89000807) |

None changes `street`, which misses 6.325% with seed 701. We had expected the deaf receivers to need an advance of credit, in a new field of the welcome. They needed
only a notice at the head of the radio's queue. We had also expected the kept income to be there for the overdue receiver alone. But a window releases it as it ages,
to any buyer, so all that it ensures is that repairs never stop for long.

Calling a receiver overdue sooner, with a power of 2 for 2.5, failed 8 of the 48 hard runs, and was dropped.

With the first four rules, 2,000 fresh seeds from 92000000 broke nothing. With all five, 1,000 from 93000000 failed once.

## The checker

Each change has its own commit and tests. Over 3,000 seeds from 77000000, release 0.3.0 fails 12 under its own checker. The same records fail 9 under this one.

| seed | why it was impossible |
| --- | --- |
| 77000354, 77012542 | the relay that the stream had moved to failed before its path was proved, which promise 5 now gives its own 2 s |
| 77000722, 77001494, 77008712 | the repair was demanded before the encoder had finished the frame |
| 77009761 | the two cars had no working relay in common, and relays pass nothing on |
| 77012933 | repairs were already arriving through another relay |
| 77011964, 94002107 | a full channel held the request, or the frame's other packets, until no repair could be in time |

We did not make a chance depend on being affordable, or give every request on a shared channel a fixed allowance. Both would excuse real faults. A sender that
refuses every repair is caught in 50 of 200 seeds, as it was before, and one that never leaves its relay in 100.

## What still fails

- **A fault early in a stream near the least rate** (88003614, 95001307), **or among seven streams at 0.7 Mbps** (89000626). The failover takes what the stream has
  earned, and a rescue for each of three receivers, 7 kB, does not fit into the 3 s that follow.
- **Rescues that a narrowed stream cannot afford** (77000347; 90000008 and 93000738, with the resend). At about 1 Mbps among other streams, a third of all frames are easy chances. The stream can
  buy one or two repairs for each receiver while twenty come, and those may be late. Such seeds pass or fail with any small change of timing: 77000347 passed just before
  these rules, and fails with them, though under eight other seeds its scenario fails once, for five times before.
- **Faults upon faults** (89000460 at 2.05 s, 98003260 at 2.18 s). Several relays lag, pause or drop repairs within the same 2 s.

The folder has 1,500 lines, not the 1,400 that we aimed at. The sender and its search take 590, and the keys and reports that all of a car's paths share take 550.
