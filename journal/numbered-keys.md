# A busy relay numbers the keys that it sends

**Decision.** A relay gives each home an entry's key once, and then only its number. A busy relay saves a car's report every 2 s, where it was 2.5.

**Status.** It stands.

## The problem

A car's receipt took 3.65 s at p99, against a limit of 3.5. That is five of its rounds, and four need a report to be saved every 2 s. But that sends 6% more, and one of 30 relays already sent 2.9 MB/s by calculation, against a limit of 3.
An entry took 23 bytes, of which 14 are two random ids.

## The options

| option | bytes for an entry that comes again | why not |
| --- | ---: | --- |
| Sort better, and send differences | 22 | The ids are random. |
| A short hash of the key | 10 | A collision would bill the wrong car. |
| Use a number once that home has voted for its key | 8 | It needs a record for each entry and home, and every late vote. |
| **Use it at once, and begin anew when a home says that it lacks one** | 8 | |

A number is never used twice in a relay's life, and a home keeps them by the sender's incarnation. So a late datagram finds the right key or none. A write with an unknown number gets no vote.
Rounds of under 64 entries use no numbers, since a quiet relay would only lose votes to them on a lossy link.

## What it gained

Five relays of 2,668 cars sent 0.41 MB/s each before, and 0.21 after, with the quicker reports. Each of 30 relays in a fleet of 400,000 sends 1.5 MB/s, where the least that we had reckoned without numbers was 1.2.
Receipts take 2.95 s at p99. The aim of 2 s needs every report saved, which is 45% more entries. We left that.

## What failed

A home took the first write that it saw for the lowest numbers, so one that was overtaken lost its keys. `BackgroundRepairFillsAHomeThatMissedWrites` caught that.
