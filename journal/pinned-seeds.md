# Tests that passed at one phase of a timer hid two bugs

**Decision.** A test of the repair path tries its fault at many phases of a round, and asserts the promise at each.

**Status.** It stands.

**The problem.** Six tests failed when `kRoundGap` moved from 720 to 721 ms. We took that for limits that had been tuned to one seed, and meant to loosen them.
So we made the gap a variable in a scratch build, and then kept it at 720 and moved each fault through the round. That guess was wrong for half of them.

| test | what the sweep showed | what we did |
| --- | --- | --- |
| `HopelessRepairsStopThoughAnAnswerWasAsSlowAWhileAgo` | At 4 of 20 phases repairs began again, and 11 were late, where promise 2 allows five. | We fixed the sender. The limit stands, at 20 phases. |
| `RepairsStopWhileOnlySmallMessagesAreInTimeAndThenResume` | The same at 3 of 28. | The same fix. The limits stand, at 12 phases. |
| `AStandbyThatDies…`, `TheNextRelayMayDieToo…` | The rig threw if no standby had answered by the moment at which it should die. | It now dies as soon as it has answered. The 2 s stand, at 6 phases. |
| `OneIsRescuedInTimeThoughThreeOfItsRepairsComeLate` | Its 4 s held at 1 of 14 starts. The others took 5.2 to 8.2 s. | That is now a known issue, with an expected failure. The test asserts that no two repairs are over 4 s apart. |
| `OrdinaryJitterMovesNoStream` | It allowed 4 moves a minute. Twelve seeds gave 1 to 9, and one gave 28 with a gap of 722 ms. They cost no frames: 3,208 were missed among five relays, and 3,150 with one. | It asserts that cost over four seeds, and a move in at most one round of four. That it moves at all is an expected failure. |

**The bug.** A receiver reports only its newest arrival. An answer that overtook a padded sounding, or came just before one through another relay, was never
reported, and the sender took it for lost. A late small message is its sign that a repair's size was not the cause, so the next quick answer started repairs again.
An answer that the newest arrival may have hidden is now left unmeasured.
