# Counting a viewer's frames at one relay

**Status.** The cause is known, and four fixes lost. Two relays' metrics can still count the same frames.

A car reports in every other round, and rounds alternate between two relays, so its reports keep to one of them. The car has a rule that brings them back to its home, from when frames were filed under the site of the last report.
Frames have since gone under the site that repairs them. So a viewer whose home is the other relay never reports to the one that has its frames. 7d8ce1ca has the other relay count them too, and a viewer that reports to both is then counted twice.

In 3ef947e4 the car's rule names the site of its frames, and the relay's rule is gone. Each frame then counted once. With only the relay's rule removed, the repairing relay counted 926 of 2,727 frames.
The alerts' tests and 258 drawn scenarios passed. But in `ThreeViewers.OfASlowStreamShareTheSearchForTheOneRelayThatHeals`, one of three viewers of a 0.7 Mbps stream then had no repair in time.
The likely cause, which was not traced, is that an early report takes credit from the search. A repair matters more than a metric, so the change was taken out.

## Putting a report off

A report that is due at the wrong relay can instead wait a round, which adds no bytes. We expected that to be harmless. Each frame then counted once, in both forms that were tried for it.

| form | what broke |
| --- | --- |
| Any such report waits, and the early one is gone (7d9286de). | In `ThreeViewers.AreAllRepairedSoonThroughTheOneRelayThatHeals`, two of three viewers had no repair within 3 s. |
| The same, but not during a search | The same test. So our guess, that a late report costs the search a receipt, was wrong. |
| It waits only while the path works and the frames are away from home (288a4822). | In `Recovery.AStreamPassesOverASlowRelayThatAnswersFirst`, a stream of 0.5 Mbps was not at the quick relay after 2 s. |

Every change of the reports' phase has broken one failover of a thin stream, and each a different one. So those failovers have no slack, and pass in part by their phase. A further form that passed would have done so by luck.
This should wait until they have slack, and the first form is then the simplest. A relay alone cannot mend it: reports are numbered for the whole car, so a gap does not show that the other relay was told.
