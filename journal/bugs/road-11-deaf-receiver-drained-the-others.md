# A receiver with a dead downlink starved the others

**Found by** a model that tested from outside. It is road-11.

**How it showed.** A stream of 0.6 Mbps changed relay 55 times in 40 s, and its sound receivers had 4 to 6 rescues, against 40.

**Cause.** A try proves only an uplink, but it won a move.

**Fix.** It takes a sounding to win ([core-2](core-2-late-relay-was-kept.md)). A long search leaves two repairs for each served receiver, and takes a fifth
of the income at most. The stream's own relay summons the receiver only every 680 ms after 2 s.

**What lost, and wrong guesses.** In our test the sound receiver has 44 repairs with no fault. It had 17 with auditions alone, 21 with the reserve alone, and 29
with the pace alone. We first asked for two thirds, and settled for half. The first round of auditions still takes a thin stream's savings, so the others can go
5.7 s without a rescue. The tester's script held once and then failed three times, by one or two easy chances, so this is only partly fixed.

**Cost.** A thin stream finds a relay that heals later more slowly than in 2 s, if there are many.

**Test.** `Recovery.AReceiverWithNoDownlinkLeavesAThinStreamsBudgetToTheOthers`.

**A later attempt** kept the served receivers' two repairs from the search's first second as well. It changed nothing: they had 2 repairs in 5 s, against 4 with no fault. The search itself cannot be slower. When only one relay
of nine reached the receiver, a stream of 0.6 Mbps took up to 1.8 s to find it, and until then a deaf receiver looks the same. Eight auditions cost about 8 kB, or three repairs, from the same cap.

**No fix can remove the cost.** A viewer with no downlink looks like one whose relays are all down, and that one is promised a path within 2 s of any relay's return. A try takes five datagrams, or 390 bytes. Nine every 2 s are
1.75 kB a second, from a cap that a slow stream's repairs would fill. [The search now comes first](no-idle-budget-slow-search.md). In the first 5 s at 0.6 Mbps the other viewer has 1 repair, against 4 with no fault.
