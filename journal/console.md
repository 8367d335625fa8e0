# The console

**Decision, which stands.** `sidelink console` keeps a picture of the fleet in memory, and pages read only that. Relays report their own last half minute. The month is read from the ledger as often as
the relays' measured CPU time allows. A view says once when it began. A trial is judged by the streams that its cars sent.

The problem came from trying the product as an operator: sites had only numbers, there was no hour, map or order, and a bill could be had only by a command.

## Why video is bad here now

| option | why it lost |
| --- | --- |
| Read today's bill by site, and subtract the last reading | A reading of 400,000 cars costs the relays tens of CPU-seconds, so it cannot be had each minute. |
| The console subtracts the relays' counters | It would know nothing for its first half minute, and `sidelink status` could not use it. |
| **Each relay keeps seven samples of its counters** | |

The same samples tell when a relay's cars last fell silent, and whether they said goodbye. That is the rule of the alert `RepairsCutOff`, and `sidelink status` now exits 1 by it.
A relay that restarts forgets the goodbyes that it heard, which gave a false alarm at night, so the rule holds only if all have run since before the silence.
"Repairs rescue next to nothing" is shown on the page, but does not change that exit code: half a minute of a stalled computer would meet it.

The first page said "24 cars" of a fleet of eight, because a car keeps sessions at its neighbours. Dots and tables go by streams.

## How often to read the month

A fixed ten minutes is too slow for five cars, and may be too dear for 400,000. So each relay reports the CPU time of its query threads, and the console rests until half a percent of the relays' work has paid for the
last reading. That count includes other askers' questions meanwhile, which errs on the safe side. An idle relay works 2% of a core, and a share of that would give a reading an hour, so each counted as a third of a core at least, which is [now a tenth](operate-at-0.8.0.md#the-consoles-share).

A cache of closed days on disk was planned, and dropped. Each car's days would take about 2 GB a month at 400,000 cars, and would be a second copy of where cars have been, which erasure would have to find. The console keeps
only sums: each car's month, and each group's, release's and site's days. The price is that a car counts under its present group on all days, and that new settings read the month again.

## A complaint by the hour

Entries had only a day.

| option | what it costs | outcome |
| --- | --- | --- |
| An entry for each hour | another entry in reports, and a key that every reader must know | kept only for time without a stream, which has no other entry |
| The first and the last minute, merged by their maximum | the one count that does not add up, in every sum of the ledger | dropped on paper |
| View time multiplied by its minute, which adds up and gives the view's middle | 3 or 4 bytes in each report that has view times | built, in commit 1093cbc4 |
| **The minute in which it began, told until it is acknowledged** | 3 bytes, once | |

The third looked free, and was not: in `ThreeViewers.OfASlowStreamShareTheSearchForTheOneRelayThatHeals`, one of three viewers of a stream of 0.7 Mbps then missed its bound. The minute has 2,048 added,
so the sum of two runs' minutes is no valid one, and is listed as having no time. A view that lasts into another hour is shared out by its length, and the page hatches those hours.

## A trial on 1% of the cars

Drawing from the enrolled cars would need the list of credentials, which neither an operator's desk nor the console has. So a group draws from the numbers that it names.

**A wrong guess:** that the group's own figures judge a trial. Misses count under the viewer, and a bitrate or a cap acts on the sender's stream. With 1% of the cars, 99% of a trial car's viewers are not in the trial, so the split
would have shown no effect of anything. `/v1/senders` reads the bill by stream and puts each stream whole under its sender. That bill is dear, so it is read only when it is asked for.

## Paging through a bill

A cursor by key would ask all 256 shards again for each page, and the pages would be of different moments. A bill is read once into a temporary file, so its pages add up to its total.

## The forecast

On a fleet that had run for a minute, today's average gave 54 MB for the month, where its pace gave 89 GB. Until there is a whole day, the pace between the console's own readings counts too.

## One car's hours, and 60 sites

Nine cars' hours each took 1.05 to 1.13 s with 400,000 cars, where the limit is 1 s. So steady a figure looked like the wait for a stamp to be saved. Without the stamp (6979943e) they took 1.06 to 1.24 s, so that was removed.
The benchmark puts the console 40 to 80 ms from the relays, and one car's bill asks about 13 questions in a row. That fits the figure, though we did not trace it. Fewer rounds in reading a bill would mend it. The page answers 202 after 0.7 s meanwhile.

The map was seen with 60 sites in ten metros across a continent, from real relays. On a desktop a third of the dots have room for a name, and on a phone a sixth. The worst go first, and the table below has all.
Two of those relays were left off, but 15 or 16 showed as down, and not the same each time. The machine had five times the work that its cores could do, and a status may take 3 s. Both were [traced and mended later](operate-at-0.8.0.md#a-running-relay-was-called-down).
