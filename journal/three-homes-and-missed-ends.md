# Three homes, and the end of an epoch that one missed

Release 0.7.0 guards against [an epoch that has ended](ledger-ended-epochs.md) by waiting. Two of those waits stopped sound fleets, and the known issues said that no fix existed.
That was true of the disks as they were. Both arguments showed that two histories leave the same state, and in both the mover can make the states differ.

## Late new sites

**Problem.** Three relays restart, and are then given a city of five whose new relays are not running yet. They stop. Their disks are just those of a growth that two of them decided
while the third was away, after which the two were put back. Five sites cover that loss, so serving could give a low bill.

| option | outcome |
| --- | --- |
| Infer from the marks of suspect disks that no home was away | On paper. It misses snapshots that are taken within seconds of the third's stop, which is inside the cover. |
| Let `apply` say that this is the file's first delivery | On paper. A file can be copied by hand, and a folder can be put back. |
| Grow in two signed steps, of which the second follows once the new sites run | On paper. It would serve a pilot too, but changes the manual's procedure for every fleet. |
| Have all three accept the next epoch | On paper. If the third dies after the others have accepted, Paxos must finish that proposal, and the shard stays sealed. |
| Have all three be sealed, and wait as before if a start finds a seal | Chosen. If the third fails first, the shard goes on in a new epoch with the same homes. |

A move now seals at least three homes, which is one more than can be lost. So a start that has heard from every home, and finds no seal, knows that there was no move. Four homes already sealed three.

**It also closes a hole.** Three relays could serve an ended epoch inside the cover, if their city files went back too. Now the third always knows, unless it was retired while it was down.
`ThreeThatForgot` needed such a growth, so it now retires that relay. Its assertions are unchanged.

**Cost.** Three relays of which one is down, or has a failing disk, do not grow until it is mended or retired. They serve meanwhile, and `status` says so. And if all three are put back, which is past the
cover, a later city file no longer stops them. That state is exactly the one of late sites, so any fix has this cost.

**What is left.** One or two homes, or homes that share a metro, can all be lost inside the cover. Nothing that they store can help, so those still wait.

## A hung disk

**Problem.** A relay that has been through a power cut cannot prove that it did not begin an ended epoch again. If it then misses a move, the new homes answer nothing until it has handed in, which a hung disk never does.
Its old fellows could clear it, but only while they ran in the same lives.

| option | outcome |
| --- | --- |
| Count a hung disk as a stopped relay | On paper. We would give a sure bill while a relay tells us that it may be low. |
| Record who was sealed, or a digest of their lives | On paper. One restart between the relay's leaving and the move spoils it. |
| Record only the absent relay's own life | On paper. It would clear a relay around which its fellows went back and acknowledged. `BillsWaitForOneThatHasServedBesideFellowsWhoWentBack` has that scene. |
| Record the lives that the mover saw serve, and carry the latest such record from epoch to epoch | Chosen. The relay is cleared if its own life is the same, and it has seen no later life of a fellow. |

That replaces the witnesses among homes that have left. `FellowsWhoseDisksWereReplacedAreNoWitnesses` tested those, by expecting no bill where the whole bill was safe to give. The scene above takes its place, and there a bill would be low.
An epoch grows by up to 54 bytes, so a message of news holds 9 where it held 16. Stored epochs read as before, since the new count is in bits that were zero.

**Wrong guess.** We first recorded an end only if a home was out of the mover's reach. A silent home stays in reach for 2.5 s and moves begin after 1 s, so the first shards had no record. It now goes by the seals that were reported.

## The timer's first days

The days of a fleet's first month before its first bytes stayed open, so a later disaster put that month in doubt. Closing them one by one had taken over 120 s, and was given up.
They are now closed as one period, which costs about what one day does.
