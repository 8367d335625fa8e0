# What feedback and resends cost in airtime

**Decision.** Feedback and resends are rationed by the airtime that they cost, and the direct resend is off by default.

**Status.** It stands in part. Its guard is replaced by [both paths](both-paths.md). Its copies of a resend are replaced by [one resend for each request](one-resend.md).

**Problem.** The direct link is free in money, so the first tuning spent it freely: up to 32 copies of a request, and a notice for
every feedback. Measuring the optional resend under `crowding` showed the price. At a crowding of 0.5 the street missed 12.8% of frames with
the resend *off*, twice its usual. Each 1% of extra airtime there is 0.5% of loss, which damages 7% of frames, whose requests add airtime.

| `sim`, seeds 101 and 102 | extra airtime | `street`, missed | `street-single`, missed | crowding 0.3, missed |
| --- | --- | --- | --- | --- |
| three copies of each request, six in a burst; ten notices a second | 1.43% | 6.17% | 4.28% | 9.14% |
| two copies, more only for a cheap or urgent frame; five notices | 1.13% | 6.19% | 4.32% | 8.43% |
| and later copies when the frame's end is missing, as the fade may still be on | | | 4.31% | |

We took the small loss on an empty channel for the larger gain on a crowded one. A receiver that hears nothing at all sends one copy:
it had been sending 700 datagrams a second into a blackout.

**The resend on the direct link** feeds the same loop, and harder. With three receivers that lose independently, each 1% of loss asks for about 3% of
resends, so from a crowding of about 0.3 the resends cause more loss than they mend, and only their cap stops the spiral. That is why it is off by
default. Its figures are in the benchmarks page.

**A guard against the spiral.** A sender now stops resending while over 30% of its recent frames are asked about, and a receiver that has had
no resend for six losses stops repeating its requests. Missed frames with the resend on, in 45 convoys for 40 s on seed 101:

| crowding | resend off | on, no guard | stop at 33% | stop at 26% |
| --- | --- | --- | --- | --- |
| 0 | 6.1% | 2.7% | 2.7% | 2.7% |
| 0.1 | 6.8% | 2.9% | 2.8% | 3.1% |
| 0.5 | 11.1% | 39% | 23% | 18% |
| 1 | 23% | 84% | 43% | 33% |

With 30%, as kept, those are 2.7%, 2.9%, 22% and 41%. No threshold can make it harmless: a crowding of 0.1 with resends, where they help most, looks to one car like 0.5 without them.

**Small frames defeated that guard.** At a crowding of 0.5 the loss looks like a burst, so frames shrank, few were damaged, and resends went on and kept the channel crowded.
Some receivers then had no rescue for seconds, which breaks promise 5. Now every frame of a burst counts, at 0.4 whatever its size, so a burst that goes on stops the resends (858d50f).
The guard also remembers 300 frames and not 150, so that chance trips it less often, and takes a plain mean at first, so that it learns quickly.
And a full frame in a burst gets no resend if it would need over a tenth of the saved airtime (74cbade).

| adaptive frames, missed | before | lasting bursts count | and a quick start | and twice the memory, **as kept** | 150 frames, but stop at 34% |
| --- | --- | --- | --- | --- | --- |
| crowding 0.1, 30 convoys, three seeds | 1.09% | 1.03% | 1.05% | 0.96% | 0.89% |
| crowding 0.3, two seeds | 13.9% | | 13.2% | 12.7% | 14.0% |
| crowding 0.5, six seeds | 22.8% | 20.6% | 19.5% | 17.9% | 21.7% |

The middle columns counted a burst at 0.33, and started less quickly. Without resends, 0.3 and 0.5 miss 7.7% and 11.1%, so the option still does harm there. One of the six seeds at 0.5 broke
promise 5 in its first seconds under every design but the one that we kept, so that margin is thin. More copies of a full frame's last packets, and more saved airtime, gained nothing.
