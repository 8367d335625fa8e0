# Live and dead cameras, on footage that nothing was tuned on

**The problem.** The rules on [noise, print](noise-and-print.md) and [sparkles](bugs/walrus-6-sparkles.md) had been measured only where they were tuned.

**The set.** `bench/liveness/measure.py --seed 501` filmed 144 cameras on four public clips, none of which is in this repository: town traffic and a freeway by day, a road at night, and two stretches of a street from a fixed camera.
Three had never been fetched before. The night clip was in none of this release's tuning sets, but we cannot rule out that 0.6.0 saw it. The kinds of fault are the benchmark's own, with fresh draws.
Each release's own judge read the same cameras. These are verdicts, and not whole cars.

| | 0.6.0 | before the rules on sparkles and shaking | now |
| --- | ---: | ---: | ---: |
| stale pictures called live, of 10,541 | 781 | 123 | 1 |
| the same after a restart | 471 | not measured | 29 |
| healthy ones not live by day, of 2,464 | 27 | 166 | 177 |
| at night, of 1,160 | 63 | 217 | 256 |
| dimmed, of 1,440 | 353 | 753 | 902 |
| standing, of 576 | 0 | 0 | 0 |

Healthy ones are those of ordinary cameras at 2 to 4 Mbps. [Benchmarks](../docs/benchmarks.md#live-and-dead-cameras) has the kinds of fault. The rule on sparkles was changed once after the set had first been judged, for a test that failed, and not for these figures.

**What it taught us.**

- The one stale picture is a loop's first, from a direct sensor that blends it with a fresh one. Of the 29, 26 are [one dim, noisy loop](bugs/sketches-miss-a-dim-noisy-loop.md).
- Healthy pictures cost far more than the tuning sets said. Those had a dimmed road go from 22% to 30%, and here it goes from 25% to 63%.
- Flicker is 131 of the day's 177 and 99 of the night's 256, where 0.6.0 lost none to it. The losses come in runs of about 100 pictures, and mostly go with no earlier sketches. So we put them down to the doubt in which a run now begins,
  which [the least disorder keeps](bugs/basalt-8-shaking-camera.md). Nothing was changed for it, since loosening that passed stale pictures.
- The standing camera sees dense traffic, so it says nothing of an empty street, where edges prove nothing.
