# `recover` missed splits that the homes had seen

**Found by** a model that tested from outside. It is the rest of suspects-1.

**How it showed.** Three homes acknowledged alone, two were put back, and the third was done without. The bill was sure and low if the other two had restarted since, or if the cut and the restarts took under 2.5 s.

**Cause.** Only a running home knew that it had been left out, and only after 2.5 s of silence.

**Fix.** Each home stores which homes it was doing without when it last served. Restarted disks are suspect if a home was left out, if a majority fell silent together, or if a home served in a bare majority of which one is missing now.

**Test.** `SuspectDisks.CountThoughEveryRelayHasRestarted` and `PutBackBesideARetiredRelay.DoingWithoutItGivesNoSureBillThatIsLow`, which were expected failures. The second demanded that the ledger settles, and now demands the refusal, and then a doubt. `MissingWitness.*` has the bare majority, and three honest cases.

**Cost.** `recover` needs `--none-put-back` more often: after relays were stopped one by one, or three stopped together while others ran on.

**What is left.** Snapshots that are taken just as the other homes stop leave every disk as a power cut would (`KnownBugOfUnseenSnapshots`). No rule on the relays can refuse the one and accept the other.

| option | why it lost |
| --- | --- |
| Always ask for `--none-put-back` | On paper. It is the only rule that leaves nothing. But `recover` after a plain power cut is its documented use, and operator-12 and epochs-5 demand it. |
| Suspect whenever a running home is in a minority of those that serve | On paper. The control of epochs-4 is such a scene, with only one lost disk. |
| Let a plain `recover` work, and record a doubt where nobody can vouch | On paper. Nobody can vouch in operator-12 either; see below. |

**Why no rule does both.** Call the homes A to E. In one history all lose power at a moment T, and C stays dark. In another, D and E stop at T, and the disks of A and B are copied at T.
A, B and C then acknowledge an entry, C dies, and A and B go back. When `recover --without C` is run, the four disks are the same in both, and so are the operator's stamps, if no bill was read after T.
The car that holds the entry may be parked. So whatever the relays and the command do, they do it in both. operator-12 is the first history, and demands exit 0 and a sure bill, which is low in the second.
The second loses three disks, so it is past the cover.
