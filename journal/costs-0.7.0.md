# What the fixes since 0.6.0 cost

We ran 6a8c07d9 and cdebb1de in turn on a machine of 32 cores that ran nothing else, three times each. Each cell has all three runs.

```sh
bench/real_cars/drive.py highway.mp4 --seeds 820004 --duration 40 --adaptive on
bench/relay/capacity.py --only cars --cores 2 --cars 10000 --repeats 1
```

| | 0.6.0 | cdebb1de |
| --- | --- | --- |
| real cars with one receiver, % of frames missed | 7.06, 7.06, 7.14 | 7.20, 7.40, 7.45 |
| with three receivers | 14.98, 15.40, 14.96 | 15.21, 15.01, 15.76 |
| `sim` on those links, with one and with three | 6.50, 15.22 | 6.42, 15.11 |
| mean age of an undamaged frame with one receiver, ms | 18.90, 19.15, 18.94 | 19.19, 19.02, 19.44 |
| a relay with 10,000 cars, cores | 1.17, 1.16, 1.18 | 1.22, 1.18, 1.18 |
| its hold at p99, ms | 0.17, 0.18, 0.26 | 5.84, 0.19, 0.21 |
| its repairs delivered, % | 100, 100, 100 | 100, 100, 100 |
| its memory, MB | 102, 101, 101 | 103, 103, 104 |

Real cars with one receiver miss about 0.3 points more, in frames that were not whole in time, while `sim` misses slightly fewer. We have not traced that to a fix.
The hold of 5.84 ms is not explained either. The machine's host disturbed the third run of cdebb1de.

This is one seed and one clip. The relay's worker polls, so its cores say little about its work. [The held-out footage](held-out-cameras.md) has what the rules for cameras cost.

## The other costs

The changelog of 0.7.0 listed these.

- After most of a shard's homes have restarted, the ledger serves 1.5 to 6 s later. Repairs do not wait.
- A relay whose syncs fail answers no queries, and no other process can read a running relay's `ledger.db`.
- A restore writes the whole backup to each relay.
- Each car in a stream asks a second relay for revocations every 30 s, under its cap.
- While a viewer reaches no working relay, its stream spends up to 4 kB a second on the search, under its cap. At the least rate, among many relays, the other viewers can then go 8 s without a repair.
- A crowded cell has about 2% fewer rescues in the simulator.
- A viewer that hears only other viewers leaves after 12 s, and a car that returns to a full relay must fail over.
- Cars have 3.7 s, in place of 4.5, to leave a relay that stops.
- A moving car has no video until its disk has said which pictures it has seen.
- H.264 with intra refresh returns one sweep later after a loss.
- [More healthy pictures are withheld](../docs/benchmarks.md#live-and-dead-cameras), above all at night, and nearly all behind a noisy link. Judging a picture by its edges takes about 6 ms in place of 1.2, and 26 MB more.
- An x264 camera loses the first picture after each of its first two long skips, with the rest of its group if it is passed through, and `sidelinksink` one more after each late one.
- After a start, or a turn at a crawl, a car neither is shown nor sees one ahead until it has driven.
- A pipe's reader on a busy computer loses its stream more often, and pausing or switching a GStreamer screen takes up to 50 ms more.
- Repairs through a new relay begin one echo later. While no relay answers, a car deposits its counts up to 40 times a second in a burst.
- A shard can stay sealed for about 5 s when a newcomer's disk hangs, and a disk whose syncs always take over 1 s gets no shards.
- A relay that holds 7,000,000 entries that it can save nowhere begins no session.
- A close stores one more row for each stamp, shard and day.
- `apply` waits up to 3 s for half of the relays, and `fleet.key` keeps the old secret until a rotation is finished.
- `sidelinksrc` turns off its sinks' `sync`, and takes a thread for each screen.
- After a pause of a second, a relay serves no car until a peer has answered, or for 0.5 s.
- Each bill reads every shard's ballots once more, and `doubt` waits some seconds for a relay that does not answer.
- Cars in a city of over 12 sites ask for the far sites every 10 minutes, and a stream without repairs sends a report after every few questions.
- The first frame on a channel with few free places is up to 100 ms later. After a change of key, each viewer gets a notice with each frame for 6 s.
- A stream with room starts though a neighbour's range is full. On a simulated road with a stream every 50 m, that loses 41% of safety beacons in place of 36%, and two points more of frames.
- A viewer that is overdue for a rescue on a crowded channel sends up to twice the requests.
- The driver's record fills as quickly without video as with it.
- A relay that starts on a fresh copy of its folder saves nothing until that is on the disk. One whose sites differ from its peers' gets no settings or credentials from them.
- A slow stream's search for a relay takes up to a sixth more bytes, and a welcome six more.
- The first 0.7 s of a slow turn past a far scene can be withheld, and V4L2 H.264 starts at its second key frame in `sidelinksink`.
- An ffmpeg whose reports lose over 50 ms while the car is off is refused until it restarts.
- A close begins a shard again if all its homes restart meanwhile.
- A virtual machine whose tap has no virtio headers gets no HTTP answers while the modem has the default route.
- `sidelinksink` restarts a `v4l2src` after an odd timestamp, and waits for a key frame after a lost packet. If an RTP camera's clock loses 15 ms while a lag stands, its video stays away until the pipeline restarts.
