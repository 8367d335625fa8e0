# A one-way burst lost every copy of a viewer's counts

**Found by** a model that tested from outside. It is sorrel-5.

**How it showed.** All relays were dead, and the radio lost 86% of what viewers sent, though they heard well. They then lost their disks, and 7 of 16 bills were short by up to 1,004 bytes.

**Cause.** A viewer paced its deposits by the loss that it saw, which is that of the other direction.

**Fix.** A sender that does not hear a viewer, while either has no relay, pleads for more of its deposits. The viewer then sends 40 a second.

| what we tried first | why it lost |
| --- | --- |
| The viewer counts its requests for a notice that none follows. | A sender without a relay sends notices unasked, so only 6 deposits were sent where 40 were due. |
| A viewer without a relay always sends 40 a second. | With all relays dead, lone convoys of four missed 28% of frames in place of 16%, and one of two runs of shared channels broke a promise. With pleas those four runs are as before. |

**Test.** `OneWayBurst.LosesFewOfAViewersDeposits`, and `OneWayBurst.IsNotAssumedOfAViewerThatIsHeardWell` for the honest case. The case on the real programs now lacks nothing for its eight viewers, and its control holds.

**What is left.** A car of 0.6.0 would count a plea as a forgery, so a stream that has one sends none.

**Cost.** Airtime, while a viewer has no relay and is heard badly. Anyone in range can forge a plea, which has that cost only for a car that no relay answers.
