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
