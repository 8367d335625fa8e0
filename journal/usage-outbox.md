# Counts that must not die with a relay, and what the ledger's traffic costs

**Decision.** The outage mechanism is gone (62cbfdb). A relay hands each of its own totals to an outbox once. The outbox retries it, and
puts it on the relay's own disk if no majority has it within 200 ms (6a24323). This replaces most of [the earlier entry](ledger-completeness.md).

**Status.** It stands.

## Outages

We had believed that carriers do not bill a downlink to a car without service. They count at their gateway, so they do. That removed a
class in the relay, a backhaul message, a second clock bound in the car, and three of the six causes that the earlier entry could not mend.

## The relay's own disk

| option | why not, or why |
| --- | --- |
| write it among the entries, though the relay is no home | nothing would say which rows still need a majority, and digests would have to skip them |
| write every total to the disk before submitting it | a second write for each entry, always, for a case that is rare |
| **a table of its own, for totals that have waited 200 ms** | a healthy relay never touches it |

Only the last was built. Cars' reports were not kept at first, since cars store and repeat them, but [now are](bugs/K5-dropped-reports.md).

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

## Counts that hid others

The bill is the larger of two running totals, so it was not complete by construction. Say a relay has saved a count that includes lost downlinks, is then cut
off from the others for seconds, and loses its disk. The car's count goes on, passes the saved one, and hides those earlier losses. The promise does not set them aside.
We built that case on purpose (one convoy, cut for 4 s, six seeds each): it stayed under 0.17% at 0.5% and 2% cellular loss, and broke 0.5% in one seed at 5% loss and in two at 15%.

The search finds it too: 2 of 9,000 seeds (7500675 and 7500835, 0.7% and 2.2% short). In both, the city's only relay lost power while its disk was full. Its runs
then add up to less than the car's count, which hides downlinks that were lost later and duly saved.

**The car now holds a copy of the relay's count** (`relay_counts.h`). Each reply carries it, the car adds what arrives after that, and on leaving the session it
reports the sum as the relay's own entry. So the relays' side alone has every downlink that a disk or a car knows of, and since copies of one entry merge by the
larger, none is counted twice. The bill and `ledger.db` did not change. For the car to name that entry, an account is one session's again, with the handshake's name
as its writer. That undoes the joining described above, and its price. Only the last of these was built:

| option | why not, or why |
| --- | --- |
| acknowledgements carry the count, and the car adds the losses to its own total | they stop just when the disk fails. And losses after the last that a car hears of one run are still hidden by another run's unsaved counts |
| the car works out its losses from gaps in the counter | a gap does not say how many bytes, or which stream's |
| the relay tells its count only while it cannot save | free in good health, but a car that leaves in the first moments of a fault is never told |
| the bill pairs the two ends' entries by session | the car needs the count all the same, and every entry for an earlier session grows by 8 bytes |
| **every reply has the count, and the car reports it as the relay's entry** | bytes that are not repairs went from 0.573% to 0.584% on `handoff` (30 s), and the backhaul grew by 0.9% |

With 10% cellular loss and a relay that loses 5 s of counts (three schedules, six seeds each), 11 of 18 runs broke the promise before, by up to 16,800 bytes. None is now a
byte short, beyond what the promise leaves aside, which was up to 23,670 bytes a run and is now at most 2,708. `LostCounts` runs such cases.
The price in trust: a car with altered software can raise the relays' count of its own downlinks, and so overstate its bill without `disputed` showing it. It still cannot lower it.

Seeds 9,100,000 to 9,101,199, 9,200,000 to 9,205,999 and 9,300,000 to 9,309,999, on this change as it was being finished, had one ledger finding. In 9203983 a relay sent five
repairs that were lost, was frozen by a `replace` 150 ms later, and was killed before it woke. That is its last second of running, which the promise leaves aside, but the records
give a replaced process's freeze as one microsecond. [That is now mended](ledger-completeness.md#seven-seeds-from-later-searches).

Entries that come after their car's day has been rolled up used to be dropped in silence. Each home now counts and logs those that no details cover. It cannot tell a repeat
from a new count by then, so a restored old backup raises the alert too.
