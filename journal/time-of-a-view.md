# The fleet's figure is time without a view

**Decision.** Each viewer divides the time for which it wants a view into time with a picture and six causes of none. The ledger carries those counts, and `view_lost_share` is the figure to judge a fleet by. This stands.

## The problem

Frames are due only while a sender is heard and has pictures, so the worst cases had none. On real processes:

| fault | the ledger had | drivers had |
| --- | --- | --- |
| a fourth viewer is refused for 20 s | 0.66% missed | about 24% |
| a camera is dead for 25 s | 86 frames due | about 900 wanted |
| a radio is deaf for 55 s | 510 due | about 1,800 |

## Options

- **Make frames due for ever, at the last known rate.** The checker compares that count with the meter's, which would end. A sender that was never heard has no rate.
- **Count time.** It needs only the viewer's clock. It won, and frames stay as the finer figure within a stream.

The refused viewer had counted its frames all along. They never arrived, because every cellular datagram must be paid for by a stream of its car's, and it had none.
The sender could count whom it refuses, but that would be on the wrong car's line, and twice once the viewer reports. So the viewer leaves a signed deposit with the stream's cars, which merges with its own later report.
A viewer with no live stream in range still reports only in its next one.

A dead camera's car used to fall silent, which a viewer cannot tell from being out of range. It now goes on offering, with its trouble, as a frozen camera's car did. One that has never given a picture still offers nothing.

## Costs

- Two to five bytes in a viewer's report, about once in 10 s. At first they were in every report. A test of failover at 0.5 Mbps then failed, and over 16 seeds its slowest recovery was longer in 7 and shorter in 3.
  So times are filed seldom, and reports leave them out once they are acknowledged, and during a search for a path. 15 of those seeds then gave what they gave before.
- About 300 bytes from each of a stream's cars, every 5 s, for each viewer that it refuses.
- `Video` grew from 96 to 160 bytes in memory, and the ledger's file has version 11.
- A waiting car writes its state every 10 s, and a power cut loses up to that much of a view's time.
- Time at a dead camera or a deaf radio reaches the ledger only in the viewer's next stream. A late report on the old stream's credit could break the cap, since its sender has taken that back.

## Shares of a stream's bill

One site's `cap_used_share` read 15.4, because it was a second relay with some bytes and almost no video. A viewer's cost for each rescued frame was half of the truth, because its sender pays for the upload.
Both divided one party's bytes by its own video. Now each stream's whole bill is shared out, by video sent and by frames rescued, so no line can read higher than its worst stream.
That needs a bill of all streams, so `--by site` reads twice, and past two million lines those cells are empty.
