# A count is let go only once the ledger has it

**Decision.** A car takes its counts to be safe, and a keeper drops a deposit, only on a relay's word that a majority has saved them. A relay that
cannot save says so. This amends the timers of [second-counts.md](second-counts.md).

## The problem

Five kinds of short or misplaced bill were known. Three had one root: a car took a sign of life for an acknowledgement. An answer cleared a thin
stream's counts, replies held deposits back for 3 s, and a report's acknowledgement released a deposit that a relay of 0.5.0 had ignored.

## The parts

We built them together, so we know their separate gains from their tests, and did not run the seeds against each alone.

| part | what it mends | what it costs |
| --- | --- | --- |
| A reply says `unsaved` once the relay's totals have waited 100 ms | a car and a lone relay that both lose their disks | nothing while the ledger works. A ledger that is slower than that makes cars deposit, about 650 bytes a second each on the radio |
| A thin stream's question is answered once it is saved, or within 120 ms | the same for thin streams, with no further datagram | a revocation is heard that much later, and a question begins a round of the ledger, at most 50 a second |
| A lost question is repeated after 0.9 s, within one for each 2 s | cars that all forget it soon after an outage | nothing without faults |
| Deposits go on for 2 s after a stream | a last uplink that proves lost only after the end | a wake-up each 100 ms meanwhile |
| A deposit is saved with its report, and is acknowledged by name | relays of 0.5.0, and one that dies just after acknowledging | about 15 vain offers in the first hour on old relays |
| A relay keeps strangers' tries, and an unseated receiver shows its credential | tries for a sender that went before any relay was reached | a fixed table of 4,096 tries, and about 300 bytes of credit for each relay |
| The state file names its fleet | bytes billed in another fleet | 33 bytes, written like a record so that a car can go back to 0.5.0 |

Seeds 772000932, 772001297, 772001335, 774000095 and 774000247 now pass, with the checker unchanged. Of 300 fresh seeds from 781000000, run while answers still waited up to 300 ms, none broke a
rule of the ledger. One broke a rule of failover, just as it did before. The final build broke no rule of the ledger in 300 more from 782000000, and one of failover. The lab used to give relays the list of credentials whenever a car was killed, which
hid the strangers' tries. Odd seeds now never have it.

## What lost

- Depositing all the time is the simpler rule. It lost on paper: each car would sign, check and write to flash all day, and every fade of 1.6 s would cost a hand-in.
- A map of strangers' tries grew by 72 kB under the test's flood of forgeries, where 30 are allowed. They now wait in a second waiting room.
- Answers first waited for the ledger's usual round, for up to 300 ms. In seed 135 a car restarted meanwhile and could not read its answer, and the relay lost the only count
  of those 95 bytes. A question now begins a round, and a relay that knows that it lags answers at once. The window is shorter, and is not gone.
- One attach at the home relay left the test 294 bytes short, since the search went on at two others. The receiver now goes round.

## Strangers that were seated

A seated receiver that lost its sender, its relay and then its disk was billed 1,620 bytes short. About 590 were tries at neighbours that did not know it,
and the rest had gone to the dead relay.

| design | short, with 3 and 9 sites | cost |
| --- | --- | --- |
| It attaches with its counts as its search runs down (the commit "Try having every viewer attach when its search finds no sender") | 74 and 222 to 440 bytes | an attach takes the credit of five tries, so a blind viewer found no path after an outage of 8 s |
| Its relay passes its credential to the neighbours every 5 s (chosen) | nothing at any living relay, and about 1,000 bytes at the dead one | 142 bytes of backhaul for each neighbour. A relay of 0.5.0 counts the message as unreadable |

Our guess that the whole gap came from being a stranger was wrong: a listed car lost as much at the dead relay. Counts in its tries would shrink that figure
for about 15 bytes each, which we did not build. They could not end it, since the last tries of a search all go to the viewer's own relay.

## Limits

A downlink that its car does not live to read is counted only by its relay, which cannot send and save in one step.
A thin stream may send nothing for the bill's sake, so there is always a second without a question, after which all its cars can lose the only
counts of a lost one. A revocation does not say when the key was taken, so an honest deposit and a thief's are the same bytes at the same time. And a state file of 0.5.0
is the same whichever fleet it served.

## The checker's three allowances

They stay, since none leaves a byte aside. Two let bytes be undated when clocks are wrong or stepped, and the promise lets clocks change the day. The third
is about frames due, which run from the moment that a viewer asks, and a viewer cannot tell a halted sender from one that it does not hear.
