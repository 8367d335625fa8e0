# NR-V2X: one protocol on a radio with slots

**Decision.** `ChannelSettings::slots` describes the radio. With it the sender reserves its period and size and hands over whole blocks, routine
feedback waits for a frame's end, the loss detector judges blocks, and resends stop at a low load. The wire is unchanged.

**Status.** It stands, and misses two of its three limits. On fresh seeds, clean air has 0.09% of frames damaged (limit 1%). Cellular saves 8% of
the missed frames (limit a third). Both paths miss 3.65% (limit 3%). No real module has been used.

**Problem.** Told only to take no turns, a lone stream in `scenarios/nr-v2x.toml` missed 18.8% with no repair, 22.3% with cellular and 6.5% with
both paths. On clean air 1.6% of its frames were damaged.

## The model

The scenario was committed with the model, before any run, and has not changed. Its modulation is that of the 802.11p reference.

The first comparison with WiLabV2Xsim's published highway was too good at 14 of 15 points, by up to 0.11. Its receivers reach 0.4 of Shannon's bound,
and ours 0.6. With 0.4, 14 points are within 0.04, and one is 0.08 too good, for a reason that was not found. The scenario keeps 0.6, which gives
about the threshold of the lab's 802.11p at the same modulation. With 0.4 it misses 16.0%, 15.2% and 4.4%. Only one load was compared.

Three sets of reservations at 100 ms would match 30 frames a second exactly, and never drift. That was not built, because a radio may hold only four.
The figures from the specifications were written from memory, and checked only through that comparison.

## Each change by itself

Seed 1, 24 convoys, 40 s, missed frames in percent. Runs differ by about 0.3 for no reason. The trials are the switches in the commit "Fit the protocol to slots, with switches for the trials".

| design | one stream, cellular | note |
| --- | --- | --- |
| all that was kept | 8.8 | 9.6 with no repair |
| no reservation | 10.6 | three streams with no repair: 55 (in 20 s) against 19 |
| packets go as they are made | 9.9 | |
| feedback at any time | 9.4 | |
| the old detector | 8.8 | 41% of repair bytes are needless, against 10%, and the bill is 5.0% against 3.9% |
| lost: requests wait for the frame's end | 9.0 | |
| lost: a frame is overdue when 1 in 10, or 1 in 4, would be | 9.4, 8.8 | 1 in 50 was kept |
| lost: a needless packet costs 0.02, 0.06 or 1 frame | 9.2, 8.8, 9.1 | with both paths, 0.01 gave 2.2 against 2.4 |
| lost: 40% of the budget may go on late repairs | 8.5 | the bill rises to 5.3% |
| lost: the whole frame goes at once | | three streams: 19.2 against 19.4, and 0.4 ms older |

With 802.11p's limit on load, resends among six streams collapsed the channel: 68% missed, against 41% without them. With limits of 0.2, 0.3 and
0.45, three streams missed 17.8%, 12.5% and 14.0%. At 0.3, six missed 40%. Sending one copy of a request at a time was not measured alone.

## Wrong guesses, and what is left

- A detector that knows blocks was expected to save frames. It saves only bytes, since waiting for a reordered block makes the repair late.
- Both paths missed 2.4% on the tuning seed, which looked safe. Full runs on fresh seeds missed 3.65%.
- Cellular is short of both money and time. A block costs 14 kB for one receiver, out of 40 kB a second, and a request takes 4 ms. The checker's
  ceiling would save half, so this is not proved to be a limit.
- Among six streams, turning repair on raises misses from 35% to 44%. The likely cause is requests that meet blocks which nothing has announced: a
  frame's fourth, and the first of each new reservation. Next to try are frames that shrink to three blocks, fewer requests that will be refused, and
  a lower share of the channel for admission.
