# Counting a viewer's frames at one relay

**Decision.** A relay's metrics count only the frames that are filed under its own site. While a car's path works through a relay other than its home, a report that is due elsewhere waits one round, which brings its reports to the relay that has its frames.

A car reports in every other round, and rounds alternate between two relays, so its reports keep to one of them. The car had a rule that brought them back to its home with an early report, from when frames were filed under the site of the last report.
Frames have since gone under the site that repairs them. So a viewer whose home was the other relay never reported to the one that had its frames.

| option | result |
| --- | --- |
| The other relay counts them too (7d8ce1ca). | A viewer that reports to both is counted twice. |
| Neither rule | The repairing relay counted 926 of 2,727 frames. |
| The early report goes to the site of the frames (3ef947e4). | Each frame counted once. But in `ThreeViewers.OfASlowStreamShareTheSearchForTheOneRelayThatHeals`, one of three viewers of a 0.7 Mbps stream had no repair in time, probably because the report took credit from its search. |
| Each relay counts only what grew between two reports with consecutive numbers. | Not built. It loses the frames at every change of relay. |
| Any report waits a round, and the early one goes. | It is the simplest, and each frame counted once. But in `ThreeViewers.AreAllRepairedSoonThroughTheOneRelayThatHeals`, two of three viewers had no repair within 3 s. |
| The same, but not during a search | That test still failed, so our guess that a late report costs a receipt was wrong. Why a thin stream's search depends so on the reports' phase is not traced. |
| **The report waits only if the path works and the frames are away from home.** | It changes only the case that was wrong. Each frame counts once, and the relay's table of other sites is gone. |
