# Cars that outsiders cannot follow

**Decision.** A veil that changes no length hides cars' numbers, credentials, positions and clocks on the direct link. Its key changes daily, along a one-way chain, and a car's credential comes with the key of its own last day. A car that is in no stream for a minute changes every name that stays readable. This stands.

## The problem

`tests/programs/test_following.py` records every Ethernet frame of two drives of one pair of cars, and one drive of another pair.

| what a listener without keys found | 0.7.0 | now |
| --- | --- | --- |
| the position, in datagrams | 22 | 0 |
| a car's number, in datagrams | 16 to 231 | 0 |
| fields that hold a car's own clock | 7 | 0 |
| runs of six bytes in both drives of the sender, and in no other car's | 201 | 0 |
| the same for the viewer | 34 | 0 |

Our first listener also found six such runs in the new build. They were datagrams' lengths, because a generated camera shows the same film on every drive. It now leaves lengths out, so it does not test what sizes give away, and the counts for 0.7.0 are from before that.

The issue named the credential and the position. We found four more ties by asking what outlives a stream: the monotonic clock in seven fields, which is a fingerprint for as long as a computer stays up; frame numbers, which went on from one stream to the next; the name of a stream that nobody joins, which lasted as long as the process; and the kernel's own multicast reports, from the interface's link-local address.

## Who has the key

| option | result |
| --- | --- |
| One key for the fleet | A revoked car never loses its sight. |
| A key for each day from the relays, and from a neighbour for a car that was parked | This was our first design, and it does not work. A car knows only the revocations of members that it has dealt with, so a neighbour cannot tell a parked car from a revoked one, and would hand the new key to both. It also adds a handshake before the first join. |
| The same, with the list of revoked cars | At two million cars and 1% leaving each month, that is 60,000 numbers for every car to fetch over cellular. |
| Broadcast encryption, or a key tree with each car's own leaf cut out | The first grows with the revoked too. The second takes 512 bytes in every line of the list, and fails against two revoked cars together. |
| **A chain up to the credential's expiry** | It needs no message, no relay and no secret on a relay. |

None of the losers was built. With the relays down, two parked cars must be able to start a stream, and they hold nothing that a car revoked last week does not. So without the list, the time for which a car may be parked and the time for which a revoked car can listen are the same number. It is the credential's life, 90 days by default, and that is the price of this design. An operator who wants less has `--days`, and after a theft a rotation of the fleet's key, which brings a new chain.

A car sends under the day of its own clock. The cars that lack that day's key are exactly those whose credentials it would refuse as expired, so a wrong clock stops nothing that it did not stop before. The day is masked, or a car with a wrong date would stand out.

During a rotation a car holds both chains, and sends under the old one until it learns that the old fleet key is retired. That also solves the upgrade. A fleet key from 0.7.0 is taken to have a chain that follows from the public root key. Upgraded cars therefore stream at once and are hidden from anyone without the city file, and one ordinary rotation gives them secret keys. Refusing to start without keys would have meant a visit to every car.

The grant is sealed to the car, so `credentials.csv` stays public. It makes a renewal 45 bytes longer.

## Where the veil goes

The first design sealed the offer in the core, paid for a nonce and an epoch by dropping fields, and replaced the receiver's number with a pseudonym. That changed four layouts and every test that reads them.

Putting it on at the door changes none. The 16 bits of day in a stream's id were unused on the direct link, and take the label. A whole-body cipher needs no nonce, and the signature or tag that was already there authenticates. Lengths and random draws are as before, so joining takes the same datagrams at the same times. Under `sim` with seed 7, `short-sessions` (75,911 frames due), `passing` and `jam` gave the same `summary.json` before and after, times to the first frame included. The veil takes about a tenth of `sim`'s samples in a profile, half of that in SipHash. Single runs on a loaded machine took a fifth more CPU time.

SipHash and ChaCha20 need no key schedule, which matters because each stream has its own key.

Requests stay readable, so that a meter without keys can still check that only what was asked for is repaired. The lab's meter lifts the veil to read claims and the addressees of notices.

## Addresses

Any program can send IPv6 multicast from a link-local address that it makes up. A MAC address takes `CAP_NET_ADMIN`, which we did not give the packaged service: it would let a fault in a parser reconfigure the car's network, and Wi-Fi drivers refuse the change on a live link anyway. Replacing the kernel's link-local address was dropped on reading, since leaving its solicited-node group announces 24 bits of the old one under the new MAC address. The car removes it instead. None of this has run on a real radio.

## A listener that transmits

A recorded question about revocations was answered by its addressee at any later time, which found that car again. It is now answered only while its stream lasts. A replayed offer still draws joins from cars that are set to watch its sender.
