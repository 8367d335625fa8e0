# Paced repairs for thin streams

## The problem

Every run of `jam-dense` broke promise 5 with `rescues_stopped`, and in `jam` a tenth of the frames that were sent were refused for their cost while little over half of the cap was spent.
We printed each decision of the buyer. A stream of 0.4 Mbps with three receivers earns 3.9 kB a second, and its path takes half of that. A repair of one packet costs 2.5 kB.

- **The market never buys.** Its price was 600 to 1,500 bytes a frame, and the reserves for overdue receivers left less than nothing for any other.
- **Overdue receivers spent the whole window at once.** They may count on all that the open windows will earn. One stream bought 14.5 kB between seconds 2.2 and 4.5, and then could buy nothing until 10.5.
- **The first half second was at the full rate,** since the stream was alone and did not yet know the channel's load. The checker saw that income as room, but the window that began after it could not use it.

## The decision

Among other streams, one that can shrink spends at a pace: what a window is sure to leave after upkeep, credit and a failover, spread over its 10 s. `RepairPace` saves up two repairs, and an overdue receiver may borrow one more.
Within that pace, one packet with a chance of 80% is always bought, since what is not spent is lost.

A collision takes the same packet from all three receivers. Once it is uploaded for one, it costs the others half as much, so those do not wait for the pace.

## What each change gave

Commit f8b6f3f6 has the switches. These are under `sim`.

| change | scenario | figure | without | with |
| --- | --- | --- | --- | --- |
| the pace | `jam`, 2 x 50 s | frames rescued; missed of those sent; cellular share | 238; 15.2%; 4.3% | 516; 13.9%; 5.2% |
| the pace | `jam-dense`, 20 s | runs that broke promise 5 | 5 of 5 | 2 of 5 |
| then repairs at half price | `jam-dense`, 14 s | the same | | 2 of 6 |
| then [a start that knows the load](admitting-by-true-size.md) | the same | | 2 of 6 | 0 of 6 |
| a pace that is half as fast again | `jam` | missed of those sent | 13.9% | 14.2% |

The half-price rule showed no gain by itself in so few runs. It stays because it buys the cheapest rescues that there are.
Keeping two more failovers in reserve changed nothing in 50 seeds of a scenario whose relays all die.

## A call that was never paid

Seed 43 of the fault search then broke `no_repair_path`, and we blamed the pace. But that stream had bought no repair, and its scenario failed 14 of 50 seeds before the change too.
Its relays had restarted, so the next call had to carry the receivers' credentials, and cost about four times a usual message. The budget was empty. Each frame's income went to ledger reports and the receivers' credit, which are cheaper, so the call waited 0.8 s.
A call that cannot be paid now has the budget save up for its credentials. The scenario fails 11 of 50 seeds in place of 16, which is a small gain.
Saving up a whole failover gave 10, but starved a new stream's receivers of their first credit, and three tests failed. So nothing is saved for a receiver that has had no round yet. That last limit was not measured on the 50 seeds.

## What is left

**`jam-dense` was not mended by this,** but [later by more income](air-at-0.8.0.md#the-last-changes-and-what-each-gave). The six clean runs above were luck: on the last build, 6 of 20 runs of 12 s broke `rescues_stopped`. Our new test of three seeds failed with them, and is now an expected failure.
In the one that we traced, the stream could pay for one repair every 1.7 s, and three receivers each need a rescue every 6 or 7 s. A quarter of repairs fail, and what the pace had saved and lent still emptied the window for its last 3 s.

| tried | runs that broke it |
| --- | --- |
| repairs that are not overdue leave a leg for each other receiver (commit 3ec38dbd) | 7 of 20 |
| only overdue repairs | 7 of 15 |
| that, and no borrowing | 8 of 15 |
| only overdue repairs with a chance of 75% | 6 of 15 |
| a chance of 70%, and half the borrowing | 4 of 15 |

So the choice of repairs hardly matters, and income does. The next thing to try is that a stream with three receivers never goes below 0.5 Mbps, which would nearly double what is left for repairs.

On one build, seed 42 of the search with limits broke `rescues_stopped`. A stream of 3.5 s with three receivers earned 19 kB, its path took 12, and their credit held 4.5. The pace was full throughout.
That is the known issue of brief streams that end before they have earned a rescue, and nothing here mends it.

## `ledger.still_held` is no breach

It is what promise 4 leaves aside. In `jam-dense`, a few receivers make one try of 72 bytes for a stream that ends at once. They have no other stream during the run, so nothing pays for their report, and they keep it.
