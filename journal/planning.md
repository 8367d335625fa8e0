# Telling a buyer what it costs

**Decision.** `sidelink plan` runs the simulator four times, and `sidelink measure-cell` has an echo server of its own. This stands.

No page gave megabytes or money, and none said that the default costs over ten times what both paths do, and misses more. Only a stream measured the cell, so a buyer needed two cars with radios.

| option | why not, or its result |
| --- | --- |
| A table or a fitted formula | It answers at once, but goes stale with every change to the sender, and a cell is more than its mean. |
| **The simulator, on the buyer's trace** | 168 CPU-s for four ways of 40 streams for 60 s. For legs of 1.5 to 20 ms it gave 13.7, 5.0, 1.0 and 0.7% missed, and 260,000 against 21,000 a month. An earlier study with 20 streams and another seed had 14.0, 5.1, 1.4 and 1.1, and 262,000 against 23,000. So the smallest figures are good to about a third. |
| Measure against a real relay | It needs a fleet and keys, and the relay's replies are small, while a thin uplink shows only in large datagrams. |
| `ping` | Carriers may treat ICMP differently. |
| **Echoes as large as a repair** | An echo has another mark than a probe and the same size, so a server neither amplifies nor answers another server. |

The plan has no crowded channel. That makes resends look their best, so the output says so.

## Frames of a fixed size

The plan first let frames shrink, as cars do by default. Once lasting misses made them shrink, a cell with legs of 35 ms seemed to take misses from 17.2 to 14.2%, though it can carry no repair in time.
A viewer with no way of repair sends no requests, so only the other rows shrank. The plan now keeps frames at their size in every row. Shrinking with no repairs at all is not built.
