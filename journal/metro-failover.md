# A metro on two relays loses one

**Decision.** `bench/relay/metro.py` gives each generated stream sessions at two real relays, and lets it find a dead one by itself.

**Problem.** The earlier benchmark of a failover killed a relay that had no cars, and started a second load on the survivor at a set time. So it could not show what the dead
relay's unsaved counts do to a bill, what its return costs, or whether its ledger catches up under load.

The generated cars imitate the real ones' rules: rounds alternate, a missing repair brings a call, and a relay whose reply is 80 ms overdue is passed over. They are not the real car's code,
which `sim` tests. They attach to a silent relay every 720 ms for as long as it is away, which is harder on its return than real cars are.

A running total that is reported again hides the loss of an earlier one. So a twentieth more streams end one by one during the run, and their acknowledged counts are never repeated.

## On one machine

Beside other work, on ten cores, the load of 40,000 cars itself ran 18 s late, so those runs measured nothing but bills. With all 32 cores quiet, three runs kept every limit: the slowest stream
had a repair after 0.84 s, and the survivor's own lost none. [The benchmarks](../docs/benchmarks.md#a-metro-that-loses-a-relay) have the rest. They came after the mend below, and no quiet run came before it.
The slowest are quiet streams, which find the silence only with their next call.

A relay that is starved of cores keeps its counts, but not its pace. Two of them shared three busy cores with 16,000 cars. Their stores, which have a low priority, fell so far behind
that almost no report was acknowledged for 40 s, and 144,000 entries waited at one. Every bill was exact afterwards. We left the priority alone, since a store that took a worker's core would make repairs late.

**Overload is still a miss.** With four times its cars, one worker delivered 44 to 70% of its peak, where 90% was wanted. With eight times the repairs it delivered 73 to 97%. Our guess is that
four times the sessions and accounts no longer fit the processor's caches, and that their rounds take the worker's time whatever it sheds. We had no quiet cores on which to profile it.

## The question for separate machines

A killed process leaves its writes in the page cache, and loopback has no transmit queue, no loss and one clock. So two things are open after the runs on one machine:

1. If a large relay's machine really loses power at the peak, and if all three do at once, is every acknowledged byte still in the bill?
2. Does the survivor hold when the metro's load comes over a network?

The smallest cluster for that has the three sites, and two machines for the load.

The first cluster answered the first question for 6,000 cars, and showed a fault that is mended below. A second of the same size asks:

3. Does that mend the late repairs, and does the ledger of all 40,000 cars survive the power cut and catch up, if their traffic is thinned to what that network carries?

## What they showed

The relays and the loads had 8 cores each, and the ledger's site 4. The machines' network is a tunnel with one thread on each, and a round trip of 2 ms or more.
Both clusters together took 9 core-hours. A power cut drops all that was not synced. The second relay came back after 10 s.

| run | cars | slowest next repair, s | the survivor's own loss: meanwhile, and in all | hold p99, ms | lasting cars billed to the byte | acknowledged bytes lost |
| --- | --- | --- | --- | --- | --- | --- |
| before the mend below | 6,000 | 0.70 | 0.17%, 0.35% | 11.5 | all | none |
| before it, all three sites cut for 7 s | 6,000 | 7.66 | | 6.2 | all | none |
| after it | 6,000 | 0.72 | 0, 0 | 9.1 | all | none |
| after it | 6,000 | 0.74 | 0, 0 | 8.2 | all | none |
| thinned, the first run on new machines | 40,000 | 1.83 | 45%, 8.6% | 19.0 | all | none |
| thinned | 40,000 | 1.70 | 0, 0.07% | 12.2 | all | none |
| thinned, with 5 workers in place of 7 | 40,000 | 1.55 | 0.06%, 0.76% | 16.6 | all | none |

In the first and fifth rows, all three machines also lost power after the run, before the bill was read. In each run 8 to 24 cars of ended streams were short by the receipts that
died with the relay, 61 to 200 bytes each. A real car keeps that count and hands it in later, which ours do not.

**The whole load does not fit that network.** The survivor would need some 570,000 datagrams a second in and out, and a tunnel's thread was full at about 150,000. Under 1% of repairs were in time
with both relays up. So the second question stays open. The thinned runs have half the heartbeats and an eighteenth of the repairs, and as many reports. Their streams find a dead relay
only by a call every 2 s, which is why they are slower.

**The run that lost 45%** was losing 20 to 45% before the fault, and little from its 13th second on. It did not record the relay's own hold. Our guess is that the new virtual machines were touching
their memory for the first time. The next run did record it, and its p99 inside the relay stayed under 5 ms. We did not prove the guess.

**The ledger** of the survivor saved 43,000 entries a second, and up to 122,000 while every car handed in its counts for the dead relay. The returned relay caught up in 12 to 14 s, and in 2 s with 6,000 cars.
With 5 workers at most 11,000 entries waited, against 56,000 with 7, but the hold was no better. One run of each settles nothing, so the default stays.

## The fault that they found

Every 15 s one thread of each site took a whole core for 3 s or more, also on the site without cars. In the first run above, half of the second relay's repairs were late at just that time.

It was the metric of the oldest open day. It asks each of the 256 shards for its days, and each answer decoded the store's whole log, which has the last 5 s of entries of all shards.
With 6,000 cars that was 43% of the processor time of the ledger's site. A city of 60 small relays had hidden it, since each has few shards and a short log.

| option | why not, or why |
| --- | --- |
| let that metric leave the log out | We wrote it first. But once a day is closed, the watch for wanted archives reads each shard's log in the same way. |
| a log sorted by shard | It changes the stored format, and costs the writer a sort for each sync. |
| **remember each batch's days and shards** | Both watches then decode a batch once, and every answer stays exact. |

A whole fleet's bill for today still decodes the log once for each shard, on a thread of low priority.

## Wrong guesses

- We took cars whose last report went unanswered to have lost their relay. On a starved machine they all attached again, and each new session gave the ledger more to save. Real cars do not, so ours now call first.
- Each check of a stream that had moved began a chain of further requests, so the load grew sixfold once repairs were late. The run of the whole load over the network had that fault, so it overstates the loss. But 8,000 cars without it already took 70% of each tunnel.
