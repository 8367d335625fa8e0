# Revocation and rotation: one signed chain of small records

**Decision.** Revocations and rotations are one signed chain of small records.

**Status.** Replaced by [revocations that stand alone](revocations-stand-alone.md). The records keep these bytes.

## The problem

A car must learn that a key was stolen, and the only link that reaches it is billed by the byte, to a stream whose heartbeats, handoffs and
reports together must stay under 0.6% of its video: 3,000 bytes a second at 4 Mbps. Cars also keep a stale city file for months, so a new fleet
key cannot depend on that file. These options were weighed by size, on paper; only the last was built.

| option | bytes to tell one car of one more revocation, when 1,000 exist | objection |
| --- | --- | --- |
| a signed list, sent whole | 4,070 | grows for ever, and needs four datagrams |
| a Bloom filter at 1 in 10,000 | 2,460 | shuts out four innocent cars of 40,000 |
| no list, and credentials that last hours | 142 for each renewal | needs a signer that is always online, which is a master, and good wall clocks |
| a numbered chain of signed records | 78 | a car that is far behind needs many |

## Choice

The chain. A car's whole state is one number, any relay can serve the next record, and no relay has to be trusted with it. A change of
fleet key is just another kind of record, so the cores have no code for it. Only the newest key may extend the chain.

A credential's serial is the chain's length when it was issued. So the fleet keeps no register of cars, enrolling a car changes nothing at the relays,
and a revoked car can be given new keys under its old id, which its ledger entries need.

## What we got wrong

A record first meant "void all that this member was issued before this record". That cannot end a relay's key rotation: the record comes
after the new key is issued, and would void it too. Issuing the new key again afterwards would make cars that hold the newer city file shun the relay.
Each record now names the least serial that stays good, for 4 more bytes.

Records first came only from relays. But a car attaches only to serve a stream, and a car that was parked through a change of fleet key
cannot join the stream of a renewed car, so it would never learn. We saw this when reading the car's code against the rotation procedure.
The choices were to demand that every car gets the new city file before any is renewed, or to let cars exchange records on the direct
link. The first fails silently for any car that is missed, so we built the second, for 4 bytes in each offer.

## The handshake's size

Noise IK sends the initiator's static key anyway, so the credential travels without it: 206 bytes in place of 238. Its signature costs the relay 85 µs of a
265 µs handshake, and a car returns to the same relays all day, so good signatures are remembered. Only the fleet can add to that memory.
