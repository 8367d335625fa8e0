# Revocations that stand alone, and cars that ask only about whom they meet

**Decision.** The fleet's records merge by union. A car tells its relay whom it deals with, and gets only the records that bear on that.

**Status.** It stands, and replaces [the chain](revocation.md).

## The problem

Both faults came from one choice: a car's whole state was the number of records that it had.

- It had to take every earlier record before the newest. After 80,000 revocations, which are 2,759 records, a sender showed its video to a stolen car
  for 29 s and had no repairs meanwhile. It then wrote 636 kB a second to its disk (fleet-1 to fleet-3).
- A folder from a backup could sign a second record under one number, and whoever had the first never took it (latch-3, ember-6). A credential's serial was
  that number too, so such a folder's revocation could miss newer keys (ember-5). Several mends had each added a rule or a paragraph to the manual.

## Ending forks

These were weighed on paper, and only the last was built.

| option | objection |
| --- | --- |
| Chain the records by hash. | It shows a fork, and then the cars on one side take nothing more. |
| Have the relays decide each record before it is signed. | No fork can arise. But revoking then needs a quorum, and keys may be stolen just when most relays are down. Cars would still walk the chain. |
| Decide only changes of the fleet's key in that way. | That is a second mechanism for a rare event, and the forks that exist would stay. |
| Let each record stand alone. | A key that has a successor can still sign, so it matters who brings a record. |

A revocation raises a member's least serial, and maxima merge in any order. Fleet keys form a tree. Two rotations of one key give two keys of one
generation, which both serve until a later rotation is finished. The records keep their bytes, so no file needed converting.

No rule can tell an old folder from a thief who has the old key. So a record that an older key signed is believed from a file or a relay, and never from
another car. This is weaker than the chain in one case: a thief who has both an old fleet key and a relay's key that a car still trusts. And a revocation from
before a rotation no longer passes from car to car.

## Serials

A revocation voids every serial up to the Unix time at which it is made, so it covers keys that its folder never saw.

Our first plan dated credentials too. That was wrong: a folder from a backup that signed an old request again would have brought stolen keys back, with a
serial after their revocation. New keys therefore get the least serial that their folder does not know to be void. Any revocation that it has missed voids them.

Keys that are made in the same second as their member's revocation have a serial ahead of the clock, so that command waits for it. If the clock and the
whole folder have both gone back, nothing is left that could know of the newer keys.

## Telling cars

| option | objection |
| --- | --- |
| Send the newest record first. | An old theft still waits behind all later sales, and the disk still fills. |
| The relay works out who is in each stream. | It costs no bytes. But a relay does not know the sender of a viewer that asks alone, or who has left with the stream's key. |
| The relay says "void", without the record. | A stolen relay could then stop direct video. |
| The car names a digest of the records for which it has asked. | Each sale would make every car ask again, and relays of 0.5.0 would misread the field. |
| The car names its concerns once in each session. | It costs one exchange for each session and each new viewer. This was built. |

On real processes, with 80,000 earlier revocations:

| | 0.5.0 | now |
| --- | --- | --- |
| The stolen viewer has the picture for | 29 s | less time than the case takes to look |
| Rescues in 22 s, with a stale city file | none while it fetches | 20, beside 15 for a pair with the newest file |
| The car then writes | 636 kB/s | under 1 kB/s |

In memory, a stream sends exactly the same number of bytes after 1 earlier revocation and after 80,000.

The simulator's fleet has no records, so its cars tell no concerns. We gave it one by hand, and ran seed 8801 both ways. Each pair is without and with it.

| scenario | control bytes, of video | extra airtime | missed frames |
| --- | --- | --- | --- |
| street | 0.368%, 0.369% | 1.41%, 1.51% | 6.48%, 6.46% |
| handoff | 0.482%, 0.533% | 1.44%, 1.55% | 6.72%, 6.75% |
| short-sessions | 0.307%, 0.322% | 1.18%, 1.27% | 6.69%, 6.71% |
| thin-street | 1.74%, 1.89% | 12.5%, 13.6% | 6.83%, 6.85% |

With that record, none of 400 seeds from 8800001 broke the cap, a failover's time or the ledger. The checker did object to thin streams' questions in 72, since it
allows only what a fleet without records needs.

## What it costs

- A car no longer knows of a thief before it meets one, unless its city file says so. Out of reach of any relay, it serves a thief that the chain might have told it of.
- A stream changes its key after 32 different viewers, where it was 256, so that one question can name all who hold the key.
- A car that is given the newest city file still checks every record in it as it starts.
- Members of 0.5.0 still go by numbers, and so do our cars beside them. Records that a car takes that way go into a file that is only appended to.
  After a fork, the folder repeats the contested revocations under new numbers. That code can go with the last peers of 0.5.0.

## What failed

A car first began an exchange for any offer under an unknown fleet key. `Outsider.ForgeriesDoNothingAndGetNoAnswer` caught that one flipped bit then drew an answer.
The offer must now at least be signed by the key that it carries.

## What is left

[Delivery](delivery.md) has been built on this.

- Give the lab's fleet a record, so that searches pay for concerns as real fleets do. The meter must then mark questions, for the thin rule.
- Serving records by number, and repeating contested ones, went with the one wire. `revocation_version` stays, as the sign that a car which has told no concerns has something to ask.
- A new repair path need only call `RelayLink::fetch_revocations` on each session in use.
