# One viewer of three waited over 5 s for a path that had come back

**Found by** a model that tested from outside. It is paths-6.

**How it showed.** At 1 Mbps with nine relays, one viewer lost its routes to all of them, and then regained one. Its round trip came after up to 5.7 s, with half of the budget unspent.

**Cause.** A search that had lasted 2 s had a quarter of that viewer's share, whatever lay idle. A relay that had ignored an attach also went after all others, of which one is always due in a long search.

**Fix.** A [pressing](paths-4-healed-relay-unused.md) receiver has all its relays tried within 1.5 s, and after the first 2 s strictly by turns.

We first called the budget idle when it had 5 kB to spare. A deaf viewer at 0.6 Mbps then left the other viewer 18 repairs in 30 s, against 24 before. So each other receiver that is buying repairs kept 10 kB more.
With that, 2 of 54 trials on the real programs still took over 3.5 s. In the one that was traced, the search had fallen back to its slow pace. We take the others' requests for the cause, since they did the same in virtual time.
The 10 kB are now kept only where the search would take over half of the income. The case then held in its one further run, at up to 1.23 s, which is too few trials to rule out so rare a failure.

**Test.** `Resuming.OneViewerOfThreeFindsTheOneRelayOfNineThatComesBackToIt`, in which 11 of 16 scenes failed without the fix, and `Resuming.TheOthersOddRequestsDoNotSlowALongSearch`.

**Cost.** A viewer that reaches no relay makes its stream spend idle budget for as long as that lasts, within the cap.
