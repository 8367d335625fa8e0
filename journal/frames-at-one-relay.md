# Counting a viewer's frames at one relay

**Decision.** A relay's metrics count only the frames that are filed under its own site. A car's report that is due at another relay waits one round, which brings its reports to the relay that has its frames.

A car reports in every other round, and rounds alternate between two relays, so its reports keep to one of them. The car had a rule that brought them back to its home with an early report, from when frames were filed under the site of the last report.
Frames have since gone under the site that repairs them. So a viewer whose home was the other relay never reported to the one that had its frames.

| option | result |
| --- | --- |
| The other relay counts them too (7d8ce1ca). | A viewer that reports to both is counted twice. |
| Neither rule | The repairing relay counted 926 of 2,727 frames. |
| The early report goes to the site of the frames (3ef947e4). | Each frame counted once. But in `ThreeViewers.OfASlowStreamShareTheSearchForTheOneRelayThatHeals`, one of three viewers of a 0.7 Mbps stream had no repair in time, probably because the report took credit from its search. |
| Each relay counts only what grew between two reports with consecutive numbers. | Not built. It loses the frames at every change of relay. |
| **The report waits a round.** | Each frame counts once, no report is added, and the car's flag and the relay's table of other sites are gone. |

While the relay that has a car's frames is silent, and no other has repaired it, the car reports every 2.2 s in place of 1.4.
