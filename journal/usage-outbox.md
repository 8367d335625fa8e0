# Counts that must not die with a relay, and what the ledger's traffic costs

**Decision.** The outage mechanism is gone (62cbfdb). A relay hands each of its own totals to an outbox once. The outbox retries it, and
puts it on the relay's own disk if no majority has it within 200 ms (6a24323). This replaces most of [the earlier entry](ledger-completeness.md).

## Outages

We had believed that carriers do not bill a downlink to a car without service. They count at their gateway, so they do. That removed a
class in the relay, a backhaul message, a second clock bound in the car, and three of the six causes that the earlier entry could not mend.

## The relay's own disk

| option | why not, or why |
| --- | --- |
| write it among the entries, though the relay is no home | nothing would say which rows still need a majority, and digests would have to skip them |
| write every total to the disk before submitting it | a second write for each entry, always, for a case that is rare |
| **a table of its own, for totals that have waited 200 ms** | a healthy relay never touches it |

Only the last was built. Cars' reports are not kept, since cars store and repeat them.

## A shard without a majority

Accounts used to be sent again each second until saved, and a relay makes 127 new ones a second at 700 cars. Traffic so grew without bound,
and their tickets crowded out healthy shards' reports. Now a shard that has saved nothing for 2 s is only probed, 200 entries a second for all such
shards together, and the first answer reopens it. The backlog then drains at 2,000 a second. The relay's own entries need no tickets.

Our first queue of retries was one list of keys for each shard. A busy key at its head would have held up those behind it for ever, so it
became a cursor over the waiting entries.

## Fewer rows and fewer datagrams

- A relay's account was one session's. It is now one car's, stream's and day's, and a proved handshake is added to it. Only a handshake
  that is never proved has a row of its own. The price: a second handshake on one leg, if recorded and played to a later run of that relay, is billed once more.
- With 15 ms rounds and 60 sites, a write carried under two entries, so most of the backhaul was headers and votes. Entries now gather for 100 ms.
- A busy relay saves a stream's routine report every 2.5 s. The car has it on its disk meanwhile.

| 700 standing cars at one site of 60, 12 s of `sim`, less the same with 4 cars | backhaul for each car |
| --- | --- |
| 6ff8630 | 1,358 bytes a second |
| 4586d62 | 599 |

We did not measure the three changes apart. Handoffs add an entry each, and are not in these figures.

## Video figures

A receiver counts frames by their numbers, so those of which nothing arrived count once a later one is heard of. The totals ride in the
entry that is being reported anyway: 4 or 5 bytes a report. We thought of sending them only every few seconds, but with a handoff every 5 s
they would then be filed under the wrong site.

A receiver does not know its sender's bytes, and a query sees one shard at a time. So by car, the share of the cap is only the sender's own part.
By site, day or stream it is whole.

## The checker

The old rule excused a line by the whole of any entry that its car held. Nearly every car holds its last entry, for the sake of one reply, so
that could have hidden a whole stream's loss. It now excuses only what the ledger lacks of that entry. What else is left aside is worked out in
`left_aside.cpp`, from the schedule of faults and the fate of each datagram.

Seeds 7,300,000 to 7,302,999 at 4586d62 had no incomplete ledger, and 11 of them set a downlink aside as having reached no disk. They showed two other things:

- Our rule for frames due was wrong. A burst can hide a stream's whole start or end from a receiver, which then cannot count it.
- In three, a car that changed relay every 1.3 s went without acknowledgements, since one rides on a later downlink. After two unanswered reports a car now reports to a new relay at once.

## What is left

The bill is the larger of two running totals, so it is not complete by construction. Say a relay has saved a count that includes lost downlinks, is then cut
off from the others for seconds, and loses its disk. The car's count goes on, passes the saved one, and hides those earlier losses. The promise does not set them aside.
We built that case on purpose (one convoy, cut for 4 s, six seeds each): it stayed under 0.17% at 0.5% and 2% cellular loss, and broke 0.5% in one seed at 5% loss and in two at 15%.

The search finds it too: 2 of 9,000 seeds (7500675 and 7500835, 0.7% and 2.2% short). In both, the city's only relay lost power while its disk was full. Its runs
then add up to less than the car's count, which hides downlinks that were lost later and duly saved.

The mend would be for each acknowledgement to carry the relay's count, so that the car holds it too. That costs two or three bytes a report, and we did not build it.
