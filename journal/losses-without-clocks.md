# No clock dates a loss

**Decision.** A loss past the cover touches every day that was not closed before it, until an operator names the last day in doubt.
Whether a day was closed before it is recorded by the closer.

**Problem.** Release 0.5.0 dated a loss by its homes' clocks, so that later days became sure by themselves. It took the majority's time,
raised it to when the lost disks were last seen and to each survivor's clock, and lowered that again when a fast survivor was set right.
Each of those rules had been added for one find, and five expected failures were left ([desk-9](bugs/desk-9-two-slow-clocks.md),
[birch-1](bugs/birch-1-slow-start-after-a-power-cut.md), [slate-2](bugs/slate-2-fast-clock-in-a-bare-majority.md)). Four gave a sure bill
for a day whose bytes could be gone. No vote can be right, because a disaster that takes the disks also resets the clocks.

## How far a loss reaches

| option | outcome |
| --- | --- |
| Another rule among clocks | If every clock is slow by the same three days, the relays see just what they would have seen three days earlier. |
| The latest day among the surviving entries | The lost entries are the ones that would have had the latest day. |
| An operator's word | Chosen. It is one row, which merges by maximum like any other. |

The price is a person's step after each such loss. Since a day that is named can only move on, `ledger doubt` refuses one beyond tomorrow.
That is the only use of a clock, and it can only refuse. The alert `LedgerInDoubt` keeps the doubt from going unnoticed until the month ends.

## Which days were closed before it

This was a comparison of times too. These options were weighed on paper.

| option | outcome |
| --- | --- |
| The home lists the closed days as it records the loss | A statement that only the lost disks had is not on the list, so its archive could never end the doubt. It is also a row for each day ever closed. |
| A statement counts the losses that it knew | Counts from two histories cannot be compared once a backup joins them. |
| No day closes until the last is named | Days closed after the naming still need a mark, so it saves nothing, and the timer would stop. |
| The closer writes "this day was still open" for each loss that it knows | Chosen. It reads the losses after the entries, and writes before its statement is accepted. Days beyond a named reach need no row. |

Closers of 0.5.0 wrote no such rows, but gave each statement a time later than the date of every loss that they knew. That orders
the two whatever the clocks read, so old dates are still read for this one purpose. They no longer limit a loss's reach, because any
of them may be one of the wrong ones.

## What went wrong

Naming first read the losses from a majority. Four model tests and one on real relays then failed: the later days were in doubt again a moment
after the naming. Each home records the loss under a random number of its own, and the two homes outside the majority had not passed
theirs on yet. Naming now asks every home. One that is down then, and returns with a record of its own, takes a second naming.

`Losses` now reads its rows once into named facts. The format is still 5, since 0.5.0 passes over the two new tags.
