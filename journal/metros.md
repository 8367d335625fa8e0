# One fleet in many metros

**Decision.** Shards are placed by quotas, a metro is a failure domain, and a command leaves out the shards that do not answer. Names are looked up only by the operator.

**Problem.** A hash left a tenth of 600 relays empty. `init` refused sites over 500 km apart and the name München. Behind a NAT without hairpins the relays never met.
One dead shard, with 0.4% of the cars, failed every command that reads the whole fleet.

## Placement

It must be a function of the city file alone, since every relay and command computes it. So it uses whole numbers only.

Each site has a quota by its weight. What a metro or a site may not hold is shared among the others. All pairs of a shard and a site are then taken in the order of
their hash, first up to the whole part of each quota, and then up to one more. A shard that is still short takes the sites with the most room.

These are ten equal domains, and 1,280 homes. The moves for one site are a mean of twenty.

| sites | shards on a site, by hash | by quota | homes moved when one site goes, by hash | by quota | when a tenth more come, by hash | by quota |
| --- | --- | --- | --- | --- | --- | --- |
| 30 | 29 to 58 | 42 to 43 | 44 | 73 | 122 | 138 |
| 60 | 12 to 30 | 21 to 22 | 23 | 49 | 143 | 153 |
| 200 | 2 to 15 | 6 to 7 | 7.5 | 15 | 114 | 213 |
| 600 | 0 to 7, and 64 have none | 2 to 3 | 2.9 | 4.5 | 103 | 289 |

So evenness costs about twice the copying, because a site that fills up pushes another shard on. It takes 18 ms for 600 sites, and a process keeps the result.

| other option, weighed on paper | why it lost |
| --- | --- |
| More shards | A shard is the first byte of every stored key. |
| A table in the city file, changed as little as possible | It moves least, but every car would carry it, and an edit by hand could not add a site. |
| Deal the sites out in turn | One more site moves nearly everything. |
| Place afresh without the dead | Healers that disagree on who is dead would then disagree on healthy shards too. |

A dead home's stand-in is therefore chosen for each shard alone, by hash. That is less even: with one metro of ten dead, 27 sites held 42 to 56. We had guessed 55 at most.
A dead home stays if every stand-in would give one metro a majority, since that metro could then acknowledge bytes by itself.

Fleets of up to 16 sites keep the hash unless they name a metro or a weight, so that relays of 0.5.0 can join them. The mark of even placement is a comment,
since cars of 0.5.0 refuse keys that they do not know.

## Names and addresses

A car that looked up a name would send cellular bytes that no stream pays for, and wait for them in a failover. A relay that did would trust an unsigned answer.
So the file has both the name and its address, and `sign-city` follows a name that has moved. The price is that an address which changes daily will not do.

A relay with a backhaul address has one port, on every address of its machine. A second socket would allow two ports without a NAT, which nobody has asked for.

## Doing the rest

A command first tries the whole fleet. If that fails it asks each shard one small question, and starts again without those that give no answer. So a healthy fleet pays
nothing, and a shard that dies halfway leaves no half of its lines. Collecting errors in each of a bill's five passes would have needed each pass to undo the others.

An archive is never partial, because other commands take it as the witness of every shard. A partial backup has a row for each shard that it lacks. We first meant to write
a loss there, which 0.5.0 would have heeded too. But restoring that file would have put a sound shard in doubt for good.

A shorter timeout would have failed a month's bill on a busy relay. So after each second of waiting, the client opens a second connection, and gives up if its handshake takes 3 s.
The server's network thread makes that handshake even when all its other threads are at work.

## The lab

A trip to another metro was first a handoff with a long outage. The checker excuses no handoff, so seed 29 failed for 2,986 ms without a repair path, of which
2,860 had no service. A car on its way is now recorded as being at no site. No rule of the checker changed.

We expected the start of a large fleet to be slow in placement. It was founding, in which every relay shook hands with every other, and epochs ended that.
These runs have ten metros and two convoys, and last 1 s and then settle for 6.

| sites | CPU seconds | MB |
| --- | --- | --- |
| 200, before epochs | 33 | not measured |
| 150 | 5.9 | 253 |
| 300 | 7.2 | 444 |
| 600 | 10.4 | 821 |

`scenarios/cut-off-metro.toml` skips its dates. One run also cut off a metro of one site for a true 172,800 s, with 40 of 48 cars in it. Its relay served them
throughout, and handed everything in at the end. The bill was within 0.000% of the meter, and the run took 14 CPU minutes.

`bench/ledger/founding.py` had 150 real relays ready in 5.7 s on four busy cores. On the same four, 600 were not ready in 60 s, and used every cycle and 3.9 GB.
An earlier try that polled `sidelink status` failed for 180 s.

## 400,000 cars

`scenarios/ten-metros.toml` ran at three sizes, on a machine that was busy with other work. Each kept every promise at its first try.

| cars | seconds simulated | CPU seconds | memory | missed frames | slowest failover |
| --- | --- | --- | --- | --- | --- |
| 4,000 | 20 | 354 | 0.7 GB | 7.53% | 372 ms |
| 40,000 | 15 | 2,206 | 6.1 GB | 7.75% | 765 ms |
| 400,000 | 15 | 20,707 | 59 GB | 7.77% | 900 ms |

We had feared a cost that grows faster than the cars, and the first seconds looked like it. The profile was flat, and the machine was merely full. The heap is diffuse too,
at about 120 kB a car in many small parts, so we changed nothing. The one step that does not scale is `put_heap_on_huge_pages`: at 50 GB it held the whole run on one thread for minutes.
The run is short because of its cost. Only 6 s follow the loss, so no shard is healed in it.

## A slower backup

Watching each request from a thread of its own slowed `ledger backup`, which still asked shard by shard. It now reads 64 shards side by side, as
`close` does. Eight relays with an empty ledger shared four cores of a very busy machine, and the builds took turns three times: 5.8 to 11.1 s before
the watching, 11.0 to 56.4 s with it, and 0.9 to 1.7 s now. With three of the relays dead, one run took 8.9 s before this change and 1.5 s after it.
