# A bill reads every home as of one cut

**Decision.** A bill of many cars draws a random id. Relays mark what they send once they have heard of it, and homes answer without the marked writes.
Homes then agree in every car's day, so no live entry travels and none is written back. Taking the larger total at a majority stays as it was.

**Status.** It stands.

## The problem

With 120,000 cars in streams, the fleet's bill took 9 s, against 3 s at rest. Each of three homes sent the entries of every live leg, and the command merged them and wrote back most.
By calculation that is 80 MB down and 50 MB up for 400,000 cars, all through one operator's machine. It also had a cliff: homes that answered over 4 s apart differed in every car, whose whole day was then read.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| Ask all five homes, and take each entry's median | It is sound: the median is the least of what any majority would give, and a majority holds it. But 130 MB come down, and the cliff is nearer. |
| Take the least of three | An acknowledged entry may be on only one of them. |
| One home reads its fellows, and sends lines | The same bytes move between relays, and the cliff stays. |
| A cut by the clock | A wrong clock only makes homes differ, but the relays' time is in whole seconds, so each bill would wait 2 s. |
| **A cut by marked writes,** as in Lai and Yang's snapshots | |

It needs no clock and no wait. The id rides on the command's first questions, which have other work, and spreads with the relays' own writes within a round of 100 ms.
For its first 400 ms a home still gives its live legs apart, so a bill on a near network is as quick as before. A home that has not heard of the cut, or has heard of a newer one, answers as it used to.
If many cars then differ, the command asks that shard again without the cut.

A store keeps the earlier totals of each entry that a marked write changes, in memory. A fold would lose those, so it waits until the cut has had no question for 3 s, and for 20 s at most.

## A hole in the first argument

We first argued that a home may always leave out a marked write, since anything acknowledged was sent before the id existed. We saw the flaw while extending `tests/model/homes.pml`, which came after the code. No test had shown it.
A home that has lost its disk gets a newer total by a marked write. Its pull then finds nothing to copy, and it vouches for an entry that it would leave out. With two homes that had missed the entry, the bill is low.
So a pull ends the shard's cut at the home that pulls. `PULL_KEEPS_THE_CUT` fails in 453 states. The rule holds for three homes in every run of the tests, and held once for five, in 16 million states.

## What each change gained

[The whole fleet's runs](whole-fleet.md) have the figures.

## Wrong guesses

- **Folds waited for a cut's whole life of 20 s.** With a bill every 19 s, they then fell due in the middle of the next. By calculation a quarter of the shards were read twice.
- **Background repair ended cuts at both of its homes.** The fleet makes 21 such pulls a second. Now only the home that pulls is concerned, and it breaks off when a bill begins.
- **We took lost datagrams for harmless,** since a majority has the entry. But the home that lost one differs in those cars until its next pull. At 0.1% loss we calculate 7% of all cars.
  A busy relay now repeats such a write, once that home has voted for a later one, and for at most one write in 128.

## One car's bill

It took 13 round trips, and takes nine, or eight for a parked car. Two are the handshake. The rest are: the stamps, losses and ballots; the entries; writing back; the ballots; the stamps; the new stamp; and the losses.
The first look at the stamps no longer reads the days unless it sees a loss, and two steps take the ballots that the step before has just read.

Each of those must follow the last at a majority. Sending them all at once, for each home to answer in order, would make three. That orders them at each home but not across homes, and needs a model of its own.
