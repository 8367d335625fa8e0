# Real cars beside GStreamer and SRT

**The problem.** Our lead over the peers rested on generated frames, and on a short run of 0.4.0. The limit is 1.35 times fewer missed frames with real video, on 100,000 frames, and 2 times with resends.

**The choice.** `bench/real_cars/drive.py --peers` runs both peers beside the cars, with the same seeds, on two cores of their own. Running them in turn would take twice as long.
It leaves the three relays one core, in place of three, and we did not measure what that costs the cars. At most 0.04% of a peer's datagrams were carried over 1 ms late, and 0.66% in the third run, whose host was busy.

The cars are of 07527001, on an otherwise idle machine. Frames have a fixed size. Each cell gives missed frames in percent: real cars, `sim`, GStreamer and SRT.

| seed | one receiver, 93 s | three | seed | with resends, one receiver, 20 s | three |
| --- | --- | --- | --- | --- | --- |
| 931001 | 3.30, 2.70, 6.20, 5.79 | 9.04, 8.51, 12.58, 12.86 | 932001 | 0.00, 0.22, 1.89, 2.11 | 17.81, 17.72, 19.56, 19.72 |
| 931002 | 6.00, 5.36, 8.85, 8.41 | 13.55, 13.08, 16.22, 16.42 | 932002 | 0.22, 0.11, 2.00, 2.33 | 1.61, 0.06, 6.44, 6.61 |
| 931003 | 5.59, 4.91, 8.08, 7.72 | 6.08, 5.34, 7.95, 8.38 | 932003 | 7.46, 7.17, 8.83, 9.22 | 9.02, 3.50, 11.83, 18.11 |
| 931004 | 5.29, 4.62, 7.53, 7.36 | 16.74, 16.31, 20.23, 20.22 | 932004 | 4.67, 4.83, 7.50, 7.61 | 2.23, 0.28, 7.78, 8.11 |
| 931005 | 5.62, 4.84, 8.33, 8.03 | 15.80, 15.30, 18.70, 19.06 | 932005 | 7.12, 5.94, 9.83, 12.94 | 0.00, 0.00, 1.39, 1.83 |
| 931006 | 6.31, 5.84, 9.47, 9.39 | 6.66, 5.94, 9.39, 9.90 | 932006 | 2.06, 2.17, 5.50, 7.39 | 0.00, 0.06, 5.89, 6.39 |

**Both limits are missed.** Of 100,404 frames, real cars miss 8.33% and either peer 11.13%, which is 1.34 times. With resends it is 4.35% against 7.37%, or 1.69 times.

- The lead is steady in points, at 1.9 to 3.5, and not as a ratio. Bursts that the cap cannot pay for add alike to all four figures. With three receivers `sim` itself is only 1.32 times better on these seeds.
- Real cars miss 0.6 points more than `sim`. The first packet took 1.15 to 1.24 ms, and 1.33 on the busy host. The last repair took 0.93 to 1.06, and 1.18.
- With resends and three receivers, three seeds are 1.6 to 5.5 points worse than `sim`, and the others within 0.1. A steady delay would not do that. The cause is not found.
  It is not the host: on another machine, with only that convoy's cars, 932003 missed 9.40% and 932004 2.84%. The first lost frames that were not whole in time, and the second mostly frames that were never heard.
  Nor is it the size of real frames: at 4.1 and 4.2 Mbps, `sim` is at most 0.06 points worse. We have not tested one difference: `sim` gives cars a reading of the channel's busy share, and this benchmark does not.
- With resends, the benchmark's `repaired` and `after_repair` times mean nothing, since it notes only cellular arrivals. Its counts of frames do not use them.

## The gap with resends

The untested difference was the likely cause. A car with no reading counts the datagrams that it hears, and added a wait for access to each, also on a link that has none. So it took the channel for
fuller than it was, and held resends back. Since 88ca9823 it adds no wait where a frame's packets come too closely for one. That change was not timed by itself.

| with resends, three receivers, seeds 932003 and 932004 | missed, % |
| --- | --- |
| 0.5.0 | 12.05, 11.94, 12.21 |
| 07527001 | 5.63 |
| a2e44da3 | 2.11, 2.25, 1.86 |
| `sim` | 1.89 |

On [six fresh seeds](../docs/benchmarks.md#against-gstreamer-and-srt), real cars then missed no more than `sim`, to within 0.06 points. They missed 2.53% of all frames and GStreamer 4.74%, which is 1.87 times and still under the limit of 2.

## Where a camera's time goes

These are medians of `bench/cameras/latency.py` at 720p on a shared machine, and shares of a profile.

| camera | ms | in its decoder | in our copy or change of range |
| --- | ---: | --- | ---: |
| MJPEG | 3.8 | 91%, libjpeg-turbo | 8% |
| H.264 High | 6.6 | 95%, OpenH264; over a third is CABAC | 4% |
| H.265 | 6.8 | 95%, libde265 | 4% |

So our own code has 0.3 ms to give, and only another decoder would close the gap to libavcodec. None was tried.

## ARM64

`vp8/simd.h` has a NEON form of each SSE2 function. For the five files that rely on the compiler, we compared GCC's `-fopt-info-vec-optimized` for both processors.
It names the same loops, but for one each way in `edges.cpp`: a reduction from `<numeric>` only on x86, and another loop only on ARM64. Nothing was timed on ARM64, and the decoders' libraries were not examined.
