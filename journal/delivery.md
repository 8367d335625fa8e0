# Delivering the fleet's files, and settings for cars

**Decision.** Whatever relays need is an edition: a signed list of the hashes of its chunks. An operator and a relay hand one over with the same
code. Whatever a car needs is a record of at most 190 bytes, which it fetches and stores as it does a revocation.

**Status.** It stands. The other options below were weighed on paper, and not built.

## The problem

An operator copied files to every relay and sent signals. A renewal for 400,000 cars meant 53 GB from one machine, and a setting meant editing each car.

## Among relays

| option | objection |
| --- | --- |
| Rows in the ledger. | A shard has five homes and needs a majority. Every relay needs these, also while most are down. |
| Messages on the UDP backhaul. | It would need flow control of its own for 60 MB, on the thread that saves bills. |
| Each credential and record merges alone, by digests of ranges. | A relay would check 400,000 signatures before it could pass a list on, and the city file would need a second mechanism. |
| Differences from the version before. | A relay that was down needs a history, or else everything. |
| Signed lists of chunks, over the TLS port for queries. | Relays must now reach each other's TCP port. This was built. |

A chunk ends where an item's own hash says so, and therefore one new car changes one chunk. There are four editions and not one, so that a revocation never waits behind a
list. A depot lets one giver at a time send, or six neighbours would each send it everything.

A relay that was down during a rotation cannot check the credential of any other. At first it let in, for deliveries only, any credential that claimed a later key. But anyone
can claim that, and a stranger could then hold a connection, read the records, and keep a depot's turn by replaying a head. Now the certificate carries the changes of keys,
and the handshake fails unless they lead from the relay's newest key to the credential.

`apply` signs itself a credential with the fleet's key. It used an operator's key at first, which had to be renewed from the list, and which a revocation of that operator took away in mid-change.

We first meant `apply` to merge an older folder by itself. But merging raises the version, and the old folder's sites would then replace the newer ones unasked. So its
revocations go out at once, and the rest waits for `--overwrite`. They went as a whole city that the relays were expected to refuse, until we saw that two revocations in a
backup overtake one new site. They now go alone.

## What review found

| fault | rule now |
| --- | --- |
| `apply` counted a relay that had not yet saved the change, so a power cut could undo a confirmed revocation. | It asks each relay whether all is on its disk. Passing on still does not wait for that. |
| A city of one site grew to five by `apply`. That relay lost its disk, began a new ledger from its first file, and acknowledged 245 to 390 bytes that no bill had. | A relay refuses new sites while one covered loss could take all those of its own file. Rewriting that file was the other option, but a packaged relay may not write there. |
| After `--overwrite`, cars kept the lost folder's sites, whose slips had higher versions. | The new slips are made against those that the relays have. |
| `--overwrite` dropped a site that the backup had never had. Nobody told its relay, and its cars stayed there with no repairs. | Such a folder is refused. A site that serves no cars is not noticed. |
| A rate of 0.1 Mbps left a sender no bytes with which to hear of the next settings. | Such a file is refused. |
| A viewer whose sender restarted at once was never between streams, and a program's own pictures kept the old rate. | An offer of another stream ends the old one for this purpose, and that feed is opened again. |
| A car went on resending after the fleet had turned that off, since its gauge kept the room that it had last measured. | The gauge is reset. |
| A city that was refused again and again restarted any reload that was under way. | Only a change does. |

## To cars

| option | objection |
| --- | --- |
| The relay works out a car's values, and says so. | A stolen relay could raise every cap. |
| A signed slip for each car. | Each change would take 400,000 signatures, and move 35 MB to every relay. |
| Slips for the fleet, for groups and for cars, which the car lays over each other. | A car must also learn that it has left a group, and has no single version. |
| `apply` works out the values, and signs one slip for each set of values, with ranges of cars. | Every car fetches one slip at each change, even if its values stay. This was built. |

Settings take effect between streams. To change the cap within one would change what sender and viewers have agreed on, and to end the stream would blank every
picture in the fleet at one moment. The cost is that a car which is always in some stream waits for its next start.

`repair = false` used to mean no cellular at all, so the fleet could never have undone it. When it comes from the fleet, the car still asks, as the cars of a thin stream do.

The version that a car holds goes into its standing in the ledger, as the row's payload. So `status` counts each car once, and no stored format changed. We first put it in
one of the row's video counts. Only entries store those, so the row then failed its checksum, which the tests in memory missed and the first run of real relays showed.

## Measured

`bench/delivery/run.py` with 400,000 cars and 200 real relays on one machine of 32 cores, over loopback, three times. No car was streaming, and `cars_max` was 2,000, a
relay's share. Each time is the whole of `apply`, until it has seen the change at every relay.

| change | the command before it | `apply` | bytes to and from all relays, without TLS and HTTP |
| --- | --- | --- | --- |
| a revocation | 4.3, 2.2, 2.4 s | 3.2, 2.7, 3.0 s | 1.5 MB |
| a setting | | 1.9, 1.7, 1.8 s | 0.2 MB |
| the first list | | 49, 17, 19 s | 12.5 GB |
| a whole renewal | 8.6, 9.9 s | 19, 21 s | 12.6 GB |
| one new car | 3.2, 3.4 s | 8.7, 9.4 s | 47, 42 MB |

The host starved the first run of CPU. There `apply` gave up on two relays during the first list, which caught up by themselves, and the run met its limit of 100 s during the renewal.

A renewal is 63 MB for each relay, so almost nothing was sent twice. Only 69 of each credential's 154 bytes are new, which leaves half to gain. One new car is slow because each relay builds its list anew.

Counted from the start of `revoke`, a revocation took 4.9 to 7.5 s, against the 5 s wanted. `revoke` made a path for each of 400,000 members, read two lists in turn, and wrote both
again unchanged. Without that it took 1.2 s in place of 3.9, in one run of each on a busy machine. `apply` now reads its list while the relays answer.

One more run, on a quiet machine and with `apply` waiting for the relays' disks, gave these. A revocation thus takes 3.4 to 3.7 s in all.

| change | the command before it | `apply` | bytes |
| --- | --- | --- | --- |
| a revocation | 0.6, 0.5, 0.6 s | 2.9, 2.9, 3.1 s | 3.5 MB |
| a setting | | 1.6, 1.6, 1.7 s | 0.2 MB |
| the first list | | 21 s | 12.5 GB |
| a whole renewal | 9.0 s | 24 s | 12.5 GB |
| one new car | 2.5 s | 12 s | 47 MB |

A run before it, on ten cores that other work shared, had only 6 relays ready after 15 s, and was stopped as memory ran short.

## What is not done

- A car still has two special cases for choosing the relay at which it asks, in `ReceiverPath` and `SenderPath`.
- A car whose file names no relay that still answers learns nothing. Other cars could pass it slips on the direct link.
- A car that loses its disk is counted with the version that it had, until it fetches that again.
- A relay writes a whole edition to its disk for a change of one chunk.
- The fault search has no settings.
- A relay on an empty disk [asks for revocations as it starts](asking-at-the-start.md), but has its own sites and credentials until a courier comes.
