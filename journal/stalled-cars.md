# Stalled cars on a shared channel

## The problem

The [city on real machines](where-the-time-goes-again.md#the-promises) broke the channel's rules 809 times: 792 skips and 6 frames of one packet though the channel had room, and 11 early yields.
Its tallies show that all the skips were on two of the 90 machines, and the yields on three. Those had been stalled by their hosts.

We repeated that in two ways. Under `run`, all processes were stopped together for 0.05 to 0.9 s at a time. Under `sim`, every car was paused, from single long stalls down to slow motion, in which a car runs for 1 ms in each 100.
`sim` alone would not have found the first cause, since it pauses cars and never the emulator.

## Five causes

| cause | whose | the mend | before | after |
| --- | --- | --- | --- | --- |
| The emulated radio divided its busy time by 100 ms, however late it was read. After a stall it read up to 100%. | the lab's | It divides by the time since its last reading, as a driver does. | 126 skips in a run of six streams | none in a run of two such channels, with this mend alone |
| A place lapsed after 600 ms without a frame, though its stream went on. In slow motion every key frame is too late to be sent, so the stream then lost its place with no warning. | the product's | A place lasts as long as its stream. | 11 early yields in 3 of 4 runs | none in 12 runs |
| Stalls that followed each other passed for a camera of 5 frames a second. The stream then asked for frames six times as large, and learnt that as its least size. | the product's | Only three odd intervals in a row are a new rate. | claims of up to 11% of the channel, where 3% are true | |
| A waiting stream went on claiming what the last one had taken in its trouble, and no frame could correct that. | the product's | A stream of the built-in encoder starts afresh, from what its key frames foretell. | the same claims, for as long as it waited | without stalls, `jam` is blank 0.6 points less |
| The first reading after a stall was set against video that still waited in the socket, or had been dropped there. | the product's | A late reading and the next are left out. | 19.1% of beacons lost under stalls of up to 0.4 s | 15.4% |

With these mends, a jam on real processes that were stopped for 45% of the time skipped 0 to 7 pictures with room in each of three runs, where it had skipped 43 and 59.
On the last build, twelve streams that were stopped for up to 0.4 s at a time kept every promise, and so did a jam that was stopped for up to 0.15 s. Each is one run.
The city's six frames of one packet were on roads, and are not mended. [Its next run](where-the-time-goes-at-0.8.0.md) had no skip beside room and no early yield, but 93 such frames, with the emulator up to 221 ms late at p99.
Our stalled jams had them before and after these mends, 13 to 27 a run and then 7 to 25. Whether the mends added to the city's count is not known.

## Two more that the same runs found

- **First readings cost streams their least rate.** Streams that begin together collide, and that passed for other traffic in a car's first second. One seed of `jam` in six went to one packet a frame for it. For 1.5 s, readings now lower no stream under the least rate, unless the channel is plainly full.
- **A receiver had no notice for 1.5 s,** and so no picture, since its welcome had been too slow to prove its clock. While the stream had one receiver, each notice cost three times as much of the ration, and that debt stayed when the others joined. A ration's debt is now bounded by the gap that holds at present. A test of 60 seeds found it when the timing moved.

## What is left

- **When all cars of a full channel stall for half of the time,** the air is really half empty over a second, and overfull while they run. The checker then finds waits, skips and frames of one packet beside room. Beacons lose 24 to 29% under `run` meanwhile, where the false readings had held that to 18 to 22%.
  Admitting by the mean load would overfill the channel for 30 s after each stall, so we left it.
- **Leaving late readings out has a cost.** Under stalls of up to 0.4 s, six of six runs have a wait beside room, and none of five without that rule, because such readings made the channel seem emptier than it was. We chose the beacons.
- **In slow motion the ledger counts up to a third too few frames as due.** A stream now goes on without sending, and its receivers cannot count what they never hear of. Before, it ended. No byte is wrong.

## Wrong guesses

- We first took the yields for one long stall. But that ends the stream, and the checker does not call it a yield. Only slow motion showed them.
- Frames of one packet only while the radio reads a load of 58% took a stalled road from four runs of six to one of five, and did nothing for the jam. It is in commit 0504a098, with the other trials.
