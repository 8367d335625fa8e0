# A relay that made every repair late was kept for good

**Found by** a model that tested from outside. It is core-2.

**How it showed.** The relay in use got slower, but the sender's round trip stayed under 50 ms, or only its route to a receiver lagged. None of 120 damaged
frames was rescued in 20 s, and the status said `working`.

**Cause.** The sender judged a relay by its own round trip, against the whole 50 ms. The granter knew that repairs were late, and told nobody.

**Fix.** The granter now tells the path when nothing has reached a receiver in the time that its requests leave. Other relays then have auditions: the receiver
is summoned there, and gets a sounding through it. The stream moves only if that arrives in time. A sounding is an answer with both `echo` and `elsewhere`,
whose arrival release 0.4.0 also reports. A receiver now asks on the direct link even when its own round trip makes a repair hopeless, since the sender must
know that it wants one.

**What lost, and wrong guesses.** We considered moving blindly, as for an unfit relay. A receiver in a slow cell would then move its stream for ever, and relays
would be tried one by one. We also considered an audition before every handoff, and kept it for relays that have failed a receiver. Our first rule for lateness
took jitter for a fault ([link-4](link-4-jitter-moved-streams.md)).

**Cost.** These are 6900bc2 and then this release's changes to the path, the channel and billing together, before the fixes of link-2 and link-4.
Each is one run with seed 701. The changes were not measured one by one.

| scenario | missed, % | upkeep, % of video |
| --- | --- | --- |
| `real-street` | 6.85, 6.97 | 0.233, 0.252 |
| `handoff` | 6.60, 6.61 | 0.392, 0.421 |
| `flood` | 19.48, 19.54 | 0.391, 0.452 |
| `reorder` | 3.54, 3.55 | 0.256, 0.262 |
| `busy-street` | 8.70, 8.99 | 0.630, 0.739 |

**Test.** `Recovery.ARelayThatMakesEveryRepairJustLateIsLeftAndNotReturnedTo`, `ARelayThatLagsTowardOneReceiverIsLeftUntilItIsWell` and `Recovery/EightOfNine`.
