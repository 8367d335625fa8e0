# Failover took up to 3.45 s just after the other relays had restarted

**Found by** a model that read this journal and reran the scene. It is N1.

**How it showed.** Two of three relays had just restarted, the third began to drop repairs, and the radio had heavy bursts. The test of that scene ran only a seed that passed.

**Cause.** The late viewer had lost no repair of its own yet, so its only relay still seemed good. Three things kept it from a second. The gaps between its tries had grown while the others were down.
A burst took each summons, which went only on the radio. And on a thin stream its tries waited for the ration that is meant for finding a quicker relay.

**Fix.** A repair that the relay loses to any receiver starts those gaps afresh. For 2 s, a receiver with no second relay is summoned over cellular too, and outside the ration (`SenderPath::is_way_out`).

| seeds that failed, each with 30 convoys | 4 Mbps | 1 Mbps, long headers | 0.5 Mbps |
| --- | ---: | ---: | ---: |
| before | 8 of 12 | 10 of 12 | 9 of 12 |
| fresh gaps alone | 1 of 12 | 5 of 12 | 2 of 12 |
| all three changes | 0 of 24 | 0 of 24 | 0 of 24 |

We first hurried every try of such a stream. That cost a crowded cell with one relay about 3% of its rescues over eight seeds, and took a thin stream's upkeep in a slow cell over 4%. Two older tests caught it.

**Test.** `AnyStream.EveryReceiverGetsPastARelayThatLosesRepairsJustAfterTheOthersRestart`. The scene was run only in the simulator.

**Cost.** A few more tries after a lost repair, and only for a receiver that lacks a second relay.
