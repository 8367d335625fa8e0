# A whole frame that is withheld while the clocks are in doubt

**Decision.** Nothing changes in the car. The one design that nearly ends this breach would rest the first promise on a radio's description.

**Status.** The breach stays open. Commit f9799550 has the design that lost.

**Problem.** Of seeds 82000000000 to 82000001651, 24 failed the fault search at fabad1ac. All but three had a radio with slots.

| first cause | seeds | what became of it |
| --- | ---: | --- |
| a whole frame was withheld in doubt | 7 | this entry |
| a stream of about 1 Mbps can pay for one repair a second, and gives it to the first request that comes, whatever its chance | 6 | it belongs with the streams that share a channel |
| the radio had lost its timing, and the lab counted the frames that it lost as easy chances | 4 | that is now recorded as a blackout is |
| a thin stream spent its money on two relays at once, and had its path after 2.00 to 3.3 s | 3 | open |
| a camera takes 35 ms, so hardly a frame can be shown | 1 | open. The checker counts a frame that is whole at 49 ms on purpose, so we left its rule alone |
| a stream waited or began wrongly on a full channel | 2 | not traced here |
| the ledger was short after a car's disk went back while all relays lost power | 1 | not traced |

## Why messages cannot end it

A receiver's deadline is early by the delay of its quickest message, and by the drift since. The checker allows it the quickest delay of the whole run, which one datagram had once.
Any frame that comes between the two is a breach. On 802.11p that gap is small, and few frames come so late. With slots, a message waits for a random one of 10 or 20, and video for up to 20 ms.

We tried two things.

- **A train.** All datagrams that wait for a slot go in the same block. So a receiver sends feedback once a slot for a whole window, and one message only just makes it. It does so at most every 300 ms, while frames come near their deadline.
- **A slot's credit.** No datagram arrives before its slot has ended, so the bound is early by at least that.

These are five of the failing scenarios, on 24 seeds each.

| | runs that fail | breaches | missed, % |
| --- | ---: | ---: | ---: |
| neither | 43 | 84 | 15.0 |
| a train each second | 33 | 57 | 15.2 |
| a train every 300 ms | 26 | 44 | 15.6 |
| that, and the credit | 8 | 9 | 15.6 |

Trains cost frames, because a radio that sends hears nothing. They also find the radio's true least delay, which tightens the checker's allowance. In a scenario whose frames all came at the edge, breaches rose from 488 to 1,324 with trains alone.
With the credit there were 605, and missed frames fell from 17.1 to 11.4%. On radios that were not described as having slots, which are three in ten of these failures, neither helped.

The credit makes a frame late if `slot_ms` is wrong. The first promise has one exception, and this would be a second. Without the credit, trains do not pay.

**What would end it** is a radio that says when each datagram was on the air. The car's interface to a radio has no such report, and neither has the lab.

## On fresh seeds

With [long shots refused](long-shots.md), 17 of seeds 83000000000 to 83000001499 failed, which is 1.1% against 1.5. The limit is 0.1%.

| seeds | what they had |
| ---: | --- |
| 11 | slots, and an encoder that takes 20 to 30 ms, so that frames come at the deadline: they were withheld in doubt, or the stream did not start |
| 2 | a narrow stream on slots could not pay for a rescue |
| 1 | a failover at the least rate took 2.1 s |
| 1 | no repair was bought for 4.5 s in a sound cell |
| 2 | 145 bytes were shown under the wrong day (0307), and a stopped car went on for over 5 s (1005). Both failed before, and were not traced |

So two thirds are now of one kind. Seven of those eleven may shrink their frames. The encoder's pace allows nothing for the radio's window, and [that has since been mended](street-at-0.8.0.md#what-was-mended).

## A resend that went twice

On real processes, a sender once resent two packets twice, 0.2 ms apart. It dated a copy by the clock reading of its tick, and was then held up before the radio. A request from that gap seemed to show the copy overdue.
The driver now reads the clock again after sending, and the copy has that date.
