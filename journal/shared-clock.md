# Trusting a shared clock, and how far

**Decision.** With `shared_clock`, a receiver adds to its deadlines what the two cars' wall clocks prove beyond the messages' own bound, less both
kernels' error bounds. It never adds more than half the quickest round trip. The setting is off by default.

**Status.** It stands, with the further limit in the last section.

**Problem.** The bound on the sender's clock is early by the quickest feedback's journey, 1.5 ms on the lab's radio, and a millisecond is worth 0.4
points. Messages alone cannot do better, since they cannot show which way took the time. Cars with a V2X radio have GNSS time anyway.

**How.** Deadlines stay on the [raw clock](slewed-clocks.md). Each direct notice carries the sender's raw and wall clocks at one moment, with the
kernel's `maxerror`. The receiver turns that into one more sample of the offset, which ages at 500 ppm like any other. So a step of either wall clock
after the sample changes nothing, and a stale sample wears off by itself. Feedback tells the sender the gain, because it times its repairs against
the receiver's deadlines. Both fields follow the last that 0.3.0 reads.

**A clock that lies.** Promise 1 allows a frame to be late by the radio's least delay, which a car does not know.

| the wall clocks are believed | a lie can make a frame late by |
| --- | --- |
| whenever the kernels vouch for them | anything |
| while no notice arrives before it was sent | that notice's delay, which is 200 ms if the radio holds packets |
| and only up to the middle of the quickest round trip, and by 2 ms (6fe5407) | half of what the way down took beyond the way up |
| **and that round trip is first shortened by the spread of the eight quickest** | the same, less half that spread |

The third is within the promise whenever one notice has taken no more than three times the least delay, and always if that delay is 1 ms or more. The fault search broke
it on an overfull channel with a least delay of 0.3 ms, where every notice had waited. A queue scatters its delays, which the last row uses. With 150 such cars whose
clocks lied by up to 2 ms, seven late frames in two runs became none, and an honest clock gained as much as before. On a radio quicker than 1 ms it is still no proof:
one whose notices all took longer than its least delay by the same few milliseconds would defeat it. The checker
allows the least delay only to cars that trust the clock, and only once the scenario has made it wrong. A fifth of the fault search's seeds trust it, with
offsets, drift, steps, and slews of 0.5 to 250 ms.

**Gain.** These are missed frames in percent, on `real-street` at a fixed size, as the means of seeds 1 and 2, on which nothing was tuned.

| | one receiver | three | oldest frame | `late_share` |
| --- | --- | --- | --- | --- |
| off | 5.92 | 7.25 | 48.4 ms | 21.5% |
| on, with each clock good to 0.1 ms | 5.39 | 6.85 | 49.8 ms | 17.6% |

So the guards cost nothing that we can measure: a trial that simply took the lab's clocks to agree gained 0.50 and 0.41.

**What limits a real car.** The kernel adds 500 µs to `maxerror` each second until the daemon next sets it, and both cars' bounds come off the gain.
`esterror` is smaller, but it is no bound. No real GNSS receiver was at hand, so the car was tested against a mock of `adjtimex`.

## The last half millisecond

The doubt about the clocks had also covered the way from the display's gate to a pipe's reader. With the shared clock that cover was gone, and on real
processes 53 of 23,724 pictures reached the reader after 50 ms, against 7 without it. A raw output now counts 0.75 ms for copying a picture and waking its reader.
That costs every car with a raw output up to 0.3 points, and a reader that the kernel holds up for longer can still get a late picture.

That was the wrong cause, or not the only one. With the margin, [63 of 37,764](results-0.4.0.md) were still late in equipped cars, and 2 of 56,646 in the others. We have not
found why. The benchmark does not say how late they were, and it has never run rows without the clock, or the clock without rows. Those are the next steps.

## The least delay is declared (J17)

A radio that takes 0.3 ms one way, and holds every notice for 4 ms, gives the same stamps as one that takes 2.15 ms each way. A lie of 2 ms then passes, where 0.3 is promised. No measurement
can help, since a message shows only that the least delay is no longer than its own. So `least_delay_ms` declares it, and the gain is at most twice that. The messages' bound is early by that delay
or more, which leaves a lie at most the same again. The default of 0.05 ms is safe on any radio and wins 0.1 ms, so an operator who wants the old gain must set it.

We first let this replace the limit by round trips, keeping only half of the quickest. With notices that wait 2 to 22 ms, a lie then made frames 0.97 ms late on a radio of 1 ms, where none had been
late. That is within the promise, but worse for nothing, so both limits apply. `LyingClock.OnAQuickRadioThatHoldsAllNoticesAlikeStaysWithinItsLeastDelayDeclaredOrNot` was the expected failure.
