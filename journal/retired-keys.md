# A retirement leaves one line of keys

**Decision.** A retirement leaves in force only the key that signed it and that key's descendants. A relay takes news from a retired key only in a city file
that a key in force has signed.

**Status.** It stands, and narrows [revocations that stand alone](revocations-stand-alone.md).

## The problem

Merging by union let any key that had ever been the fleet's sign for ever. Retirement went by generation, so the holder of retired key 0 could add a key of
generation 1, which was in force at once, and issue an operator's credential with it. The chain of 0.5.0 had refused that. A review of the changed tests found it.
It also needs no thief: a folder from a backup, used after a rotation had finished, was obeyed by every relay although each refused the rest of its file.

## The options

These were weighed on paper, and only the last was built.

| option | objection |
| --- | --- |
| Refuse whatever a retired key signs, once the retirement is known. | The result depends on the order of arrival, and files are read in the order of numbers, which the thief chooses. A relay that had taken a record in time would offer it for ever to a car that refused it, ahead of all other news. |
| The retirement names a digest of all earlier records. | A car holds few records, so it needs a proof with each, and a record has 190 bytes. Retirements of 0.5.0 name nothing. |
| The new key signs every old revocation again. | Each rotation doubles the file that cars of 0.5.0 walk, and a folder cannot repeat what it never saw. |
| Keep the union, and work out the keys in force from the tree. | Two keys that retire each other leave none. |

That last case is the safe one: the member believes nobody. A relay never comes to it, since it refuses the second file. "The first retirement wins" was our
first thought, and has the same trouble with order.

A car now stores the changes of keys even if its city file has them. Otherwise an older file would bring the retired key back at the next start.

## What is left

A car still obeys a retired key's revocation from its relay or its own files. In one world a thief signed it today. In another the operator signed the same
bytes before the rotation, in a folder that was then replaced by a backup, which renewed the stolen car. The car sees the same in both, and to show no picture is the safe mistake. So whatever rule a car follows is wrong in one of the two.

One review called this a bug, since the chain of 0.5.0 refused such a record. But that chain also refused the operator's, which is how a fork hid a revocation. After the trial
below, [a second review](review-delivery.md) accepted the proof, and it is now among the [requirements](../docs/requirements.md#what-software-cannot-see).

## Vouching, which lost

Commit 80b61708 voided a retired key's revocations unless a key in force had vouched for them. That ended a thief's power to make cars shun members. But a folder that lacks a revocation
and finishes a rotation renews the stolen car, and cars then served it until an operator mended the folder. The test of forks had to be weakened to pass. A car sees the same bytes in both
cases, and shutting a member out is the safer error, so the change was taken back, and the strict test with it restored.
