# Real cars on the hard streets, and where their milliseconds go

This adds to [real cars beside GStreamer and SRT](real-cars-beside-peers.md) and [from the sensor to the screen](sensor-to-screen.md).

**Problem.** Real cars should miss at most 0.5 points more than `sim`, and should show the gains of smaller frames. **The gains show. The 0.5 points are not reached.**

All runs are of `bench/real_cars/drive.py` with the clip `town`, on a virtual machine of 32 cores that ran nothing else. Its host was busy in over half of them, which the emulator's own lateness shows.

## Each stage

The benchmark now follows the packet that was repaired last, as the checker does. These are means in ms of four convoys with one receiver for 45 s, at a50b04ea, in the one run whose host was idle.
The least figures of the processes are the estimates of the earlier entry.

| a repaired frame | real cars | `sim` | least | what it waits for |
| --- | ---: | ---: | ---: | --- |
| the camera | 8.00 | 8.00 | 8.00 | the scenario |
| to the first packet | 1.40 | 0.63 | 0.46 | converting, planning and two tiles |
| until the loss is asked for | 7.50 | 7.64 | | the radio, which needs 6 ms for a frame, and reordering |
| the request | 2.31 | 2.37 | 1.5 | the radio |
| granting | 0.22 | 0 | 0.05 | waking, and the decision |
| the uplink | 9.46 | 9.67 | 1.5 | the cell |
| the relay | 0.09 | 0 | 0.03 | waking |
| the downlink | 9.66 | 9.89 | 1.5 | the cell |
| decoding, and the display's copy | 0.96 | 0.63 | 0.37 | |

The links look quicker for real cars only because slower repairs then miss their deadline. The processes add 1.4 ms to `sim`, and over half of that is the first packet. The new codec has taken 0.19 ms from it, since 0.7.0 needed 1.62 in the same job.
We read that way again, and found nothing that the earlier entry had not tried. **So nothing was taken from it here.**

That run missed 8.30% where `sim` missed 7.67, and 0.7.0 missed 8.19 and 7.63. With a busy host the gap was 1.5 to 6 points. A shorter idle run beside the peers, which leaves the relays one core, was 1.3 points over with one receiver and 0.2 with three.

**A wrong figure.** The benchmark first gave 9.21 for that run. It could not read the tick in a picture that was dimmed against flashes, and counted 0.91 points of undamaged frames as missed. The 8.30 leaves those out. It now reads them.

## Beside the peers

These are three seeds of 25 s, with three convoys of one receiver and one of three, at 5ec41af7. 0.7.0 took turns with it on the same seeds. Frames may shrink, but on `real-street`.
The peers carry 4 Mbps, and have the settings that were tuned on `real-street`, which may not be their best here. A star marks a run in which the emulator was over 0.1 ms late at p99.

| missed, % | seed | 0.7.0 | real cars | `sim` | GStreamer | SRT |
| --- | --- | --- | --- | --- | --- | --- |
| `real-street` | 814001 | 3.4, 7.8 | 4.2, 7.7 | 2.9, 7.5 | 5.5, 9.2 | 5.4, 8.7 |
| | 814002 | 6.0, 14.4 | 9.0, 16.3 * | 5.0, 13.4 | 9.2, 17.0 | 8.6, 17.3 |
| | 814003 | 11.0, 6.0 | 11.7, 6.9 * | 9.4, 5.6 | 14.0, 7.2 | 13.6, 7.9 |
| `real-scattered` | 814001 | 14.2, 25.3 | 6.9, 10.0 | 6.3, 11.0 | 18.4, 29.6 | 20.7, 27.5 |
| | 814002 | 15.2, 27.5 | 7.4, 10.8 * | 5.9, 9.4 | 19.2, 29.1 | 19.3, 29.9 |
| | 814003 | 32.0, 36.3 * | 6.1, 11.8 * | 5.6, 11.2 | 17.7, 29.6 | 18.7, 28.7 |
| `real-slow` | 814002 | 11.8, 19.4 | 7.8, 14.5 * | 7.7, 13.1 | 13.2, 18.9 | 12.9, 20.2 |
| | 814003 | 17.9, 11.5 * | 12.5, 6.0 | 12.2, 5.8 | 17.2, 9.2 | 17.1, 9.1 |
| `edge-street` | 814001 | 9.3, 12.1 | 4.9, 7.1 | 4.2, 6.8 | 9.6, 10.8 | 9.2, 10.3 |
| | 814002 | 9.0, 17.3 | 7.4, 13.8 * | 5.7, 12.3 | 11.6, 18.6 | 11.2, 18.8 |
| | 814003 | 11.5, 9.8 | 9.1, 5.7 | 9.3, 5.2 | 16.0, 8.0 | 14.9, 7.9 |

The first seed of `real-slow` is missing, because the script failed on a `sim` with no repaired frame. No frame was shown late. `crowding` was not run, since this benchmark's radio has no such model.

Real cars miss 0.38 of what the better peer does under scattered loss, and about two thirds behind slow cells. So the aim of a half holds only on the first.
They do it with frames of 5 to 9 kB, where the peers and 0.7.0 send 17. The display then scores 22 to 26 dB in place of 30 to 35. That includes the label on a reduced picture: `sim`, which draws none, [loses 9 dB on this clip](long-shots.md#each-change).

On `real-street` with an idle host, the one run is worse than 0.7.0's with one receiver, by 19 frames. Its first packet took 1.64 ms beside the peers, and 0.7.0 ran without them. Two runs cannot tell that from chance.
