# NR-V2X: one protocol on a radio with slots

**Decision.** `ChannelSettings::slots` describes the radio. With it the sender reserves its period and size and hands over whole blocks, routine
feedback waits for a frame's end, the loss detector judges blocks, and resends stop at a low load. The wire is unchanged.

**Status.** It stands, and misses one of its three limits. On fresh seeds, clean air has 0.07% of frames damaged (limit 1%), and both paths miss 2.0%
(limit 3%, aim 1%). Cellular saves 7% of the missed frames (limit a third). No real module has been used.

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

Seed 1, 24 convoys, 40 s, missed frames in percent. Runs differ by about 0.3 for no reason. The trials are the switches in 6ebc8e29.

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

## Counting what destroys each block

Both paths then missed 3.65% on fresh seeds, and among six streams repair raised misses from 35% to 44%. So we counted each lost block by what it
met. The counters and the switches are in d42ca47e. Among six streams with no repair, each loses about 10 of its 108 blocks a second: 4.4 to
reservations that keep colliding, 1.4 to short messages that meet an unannounced block, and most others to two unannounced blocks. Each further short
message a second, from every stream, costs about 0.09 points.

| change, on seed 1 | what it gains by itself, in percent missed |
| --- | --- |
| **A fault of the model:** a radio's video could drift into the slot of its own beacon, and both were sent | one stream with no repair: 9.6 to 8.8 |
| A request is repeated only after a round trip. Its repeats had been destroying the resends | one stream, both paths: 2.2 to 1.0, or 1.2 if not in bursts too. Three streams: 12.8 to 7.6 |
| Resends go on up to a load of 0.5, in place of 0.3 | with 0.45, three streams: 7.6 to 5.9, and six: 38.9 to 35.2. With 0.7, six: 34.5 |
| Damaged streams shrink towards 14% of the channel, in place of 53% | six that may shrink, cellular: about 36 to 14 with a share of 0.2, and to 12 with 0.13 |
| Among several streams, only promising requests go | requests fall from 28 a second to about 10, and rescues from 1.4% to 1.2%. The gain of about a point is within the noise |
| Requests wait for the end of a frame of over four blocks. This had lost at 40 MHz | 20 MHz, one stream: 16.3 to 12.4 with cellular, against 12.9 with no repair, and 2.7 to 1.8 with both paths |
| lost: feedback for every third frame | one stream, both paths: 2.4 against 2.2 |
| lost: no repeats for cellular; a higher least chance; half the budget for late repairs | 7.75, 8.0 and 7.65 against 7.9. The last raises the bill from 3.8% to 5.0% |
| lost: no requests at all among six streams | 41 to 44, against 38 to 41 with no repair, and promises broke |
| not kept, and not committed: notices go together, at most every 110 ms | 5 fewer short blocks of 44 a second. It was too little to risk failover for |

## The broken promises

- **Blind resends on LTE-like settings.** Until a round trip was measured, it was taken to be 7 ms, so an old request passed for one made after the last copy.
  The guess now grows with the short window.
- **Seed 10000000025** was the checker's fault. The lab charged a frame of 2,219 bytes more for decoding than the checker allowed. It now allows that
  much. Another model checked the change.
- **Seed 10000100099** had two causes. The checker held a restarted receiver to a clock bound of its last run, which is mended, and was checked too. The other
  frame had 7 µs too little. We gave the checker that margin in 4df491b2, found that [it had been refused before](bugs/J49-just-in-time.md), and took it out again.
- **On a maker's sockets,** video that the kernel dropped earned budget, and the cap broke at 9.3%. They now go through the same code as our own. Frames
  that a suspended radio never took were repaired, and no longer are. The check from outside found both.
- **Open:** among about six streams, a viewer can go without rescues. Two such scenarios failed on 8 of 12 seeds with all requests sent, and on 7 with the
  rule that was kept. The likely cause, which is not proved, is that the checker calls a chance easy by 802.11p's time for noticing a loss. Of the last 300 fresh
  seeds of the search, about half on this radio, two broke those clauses and none any other.

## Wrong guesses, and what is left

- A detector that knows blocks was expected to save frames. It saves only bytes, since waiting for a reordered block makes the repair late.
- Both paths missed 2.4% on the tuning seed, which looked safe. Full runs on fresh seeds missed 3.65%.
- Requests were blamed for all the harm among six streams. With none at all, the notices and feedback that keep a repair path open still cost about three
  points. So at a fixed size cellular alone still costs 0 to 2 points there, since the cap pays for little over one.
- Cellular is short of both money and time, and shorter windows do not mend it. With windows of 2 and 1 ms it rescues 25% of the damaged frames, but
  more are damaged, and it saves 16%. The checker's ceiling would save half, so a third is not proved to be out of reach.
- Not tried: packets cut so that none spans two blocks, which would save about a sixth of a repair's bytes; notices in a frame's last block; and asking for
  a new reservation when one keeps colliding, which rests on what a real module does with such a request.
