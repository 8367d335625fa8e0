# Three homes, and the end of an epoch that one missed

Release 0.7.0 guards against [an epoch that has ended](ledger-ended-epochs.md) by waiting. Two of those waits stopped sound fleets, and the known issues said that no fix existed.
Both arguments showed that two histories leave the same state, so we tried to have the mover make the states differ. That mends most of one, and little of the other.

## Late new sites

**Problem.** Three relays restart, and are then given a city of five whose new relays are not running yet. They stop. Their disks are just those of a growth that two of them decided
while the third was away, after which the two were put back. Five sites cover that loss, so serving could give a low bill.

| option | outcome |
| --- | --- |
| Infer from the marks of suspect disks that no home was away | On paper. It misses snapshots that are taken within seconds of the third's stop, which is inside the cover. |
| Let `apply` say that this is the file's first delivery | On paper. A file can be copied by hand, and a folder can be put back. |
| Grow in two signed steps, of which the second follows once the new sites run | On paper. It would serve a pilot too, but changes the manual's procedure for every fleet. |
| Have all three accept the next epoch | On paper. If the third dies after the others have accepted, Paxos must finish that proposal, and the shard stays sealed. |
| Have all three be sealed, and wait as before if a start finds a seal | Built (3a0ec465), and removed. It ended the stop, but narrowed promise 4. |
| Wait no longer where a move already seals three homes | Chosen. That is so for four homes. |

Three seals are one more than can be lost. So a start that has heard from all four homes, and finds no seal, knows that there was no move.

**Why three homes still wait.** If all three must be sealed, a fleet with one relay down does not grow, and goes on covering one disk while its city file lists nine. We took that for a small cost, since `status` said so.
The check from outside then ran the kept case epochs-1 on real processes: three grow to nine with one down, and two disks go back. A sure bill had 12,391 of 41,197 acknowledged bytes, where 0.7.0 holds.
The move must go on without the third to keep that promise, and then the two histories are the same again. A stop is the smaller harm, so the wait is back.

That reader also found that the lost design let a retired third, once it was taken back, revive the old epoch. We had seen that and judged it too unlikely, and it took the reader minutes to show.

## A hung disk

**Problem.** A relay that has been through a power cut cannot prove that it did not begin an ended epoch again. If it then misses a move, the new homes answer nothing until it has handed in, which a hung disk never does.
Its old fellows could clear it, but only while they ran in the same lives.

| option | outcome |
| --- | --- |
| Count a hung disk as a stopped relay | On paper. We would give a sure bill while a relay tells us that it may be low. |
| Record only the absent relay's own life | On paper. It would clear a relay around which its fellows went back and acknowledged. `BillsWaitForOneThatHasServedBesideFellowsWhoWentBack` has that scene. |
| Record the lives that the mover saw serve, and clear a relay that has seen no later ones | Built (3a0ec465), and wrong. See below. |
| Record those lives, carry the latest such record from epoch to epoch, and clear a relay that saw just the same | Chosen. A fellow's restart before the move still spoils it, which is a known issue. |

That replaces the witnesses among homes that have left. `FellowsWhoseDisksWereReplacedAreNoWitnesses` tested those, by expecting no bill where the whole bill was safe to give. The scene above takes its place, and there a bill would be low.
An epoch grows by up to 54 bytes, so a message of news holds 9 where it held 16. Stored epochs read as before, since the new count is in bits that were zero.

**Wrong guess.** We first recorded an end only if a home was out of the mover's reach. A silent home stays in reach for 2.5 s and moves begin after 1 s, so the first shards had no record. It now goes by the seals that were reported.

**What a second reader found.** The first rule cleared a relay that had seen no later life than the mover had. But a disk that is put back counts its lives again. Fellows that restarted twice before the move, and were then put back,
had lower counts and passed as known, and a sure bill had 700 of 800 entries. The lives must now be equal. `FellowsThatRestarted` is that reader's scene.

## The timer's first days

The days of a fleet's first month before its first bytes stayed open, so a later disaster put that month in doubt. Closing them one by one had taken over 120 s, and was given up.
They are now closed as one period, which costs about what one day does.
