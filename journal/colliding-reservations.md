# Reservations that collide

## The problem

`jam-nr` broke promise 5 for two or three viewers in each run, with `rescues_stopped`. One viewer's record showed why: for 3.5 s it lost every third frame, and mostly the one after that too.
A small stream has three reservations of 100 ms. Two radios that reserve one slot cannot hear each other, and each keeps it for about 5 s.
So twenty easy chances passed in under 2 s. The ration let only a third of their requests out, and the sender counted too few misses to buy a repair.

## The decision

A sender in company asks its radio to pick again when one reservation has lost three frames in a row. It knows that from its viewers' [complaints](complaints.md), which now carry a request for every lost frame.
The interface has one reservation for the whole flow, so all three are picked anew. Whether a real module does so when it is given the same values again is untested.

| `jam-nr`, 40 s of seed 202, percent | missed of those sent | beacons lost | viewers without rescues |
| --- | --- | --- | --- |
| never | 9.6 | 4.1 | 1 |
| after two losses | 8.5 | 2.7 | 0 |
| after three | 8.3 | 3.2 | 0 |

Over three runs of 90 s, two losses gave 9.4 and three gave 9.1. `passing-nr` went from 6.0 to 5.6. Commit 9508ebbe has the switch.
An earlier study found no gain in picking again after any lasting loss. A new pick is unannounced and can collide too, so the evidence must point at one slot.

## What is left

Those six runs still had three viewers without rescues. We did not trace those. The sender's rule for an overdue viewer needs 22 misses where a repair has a chance of 0.6, and the promise allows 20.
