# Thin streams bought needless repairs, and kept none in reserve

**Found by** a model, with the simulator, while it traced what was left of [K7](K7-thin-streams-followed-their-senders.md), J36 and K13. It is only partly fixed.

**How it showed.** A receiver of a stream of 0.5 Mbps had no rescue for 5 s. Its sender had bought it four repairs in that time, all of packets that had come on the radio after all.

**Cause.** A receiver learns how long the link stalls from packets that are neither first nor last, and a frame of two packets has none. So it asked for the second packet
as soon as jitter delayed it by 0.25 ms. Besides, only narrowed streams kept budget for receivers that are overdue for a rescue.

**Fix.** The second of two packets now teaches it. Every stream keeps that reserve, unless its video above the floor earns as much. These figures are from 40 convoys at 0.5 Mbps with 5% fades,
and from 120 drawn scenarios of thin or narrowed streams with up to 15% loss.

| | needless repair bytes | frames rescued | scenarios whose rescues stopped |
| --- | --- | --- | --- |
| before | 8.7% | 1,381 | 3 |
| with the reserve | 7.8% | 1,376 | 3 |
| with both | 4.6% | 1,390 | 2 |

**Wrong guess.** We had blamed the missing reserve, and it changed none of the three failures. At the least rate nearly every repair is an overdue one already.

**What is left.** Credit, a failover and the bytes in flight hold 14% of such a stream's cap, and the rest buys about one repair a second for three receivers. If two of one receiver's come
late or prove needless, it has gone 5 s without a rescue.

**Cost.** At 1 Mbps, 8.95% of frames are missed, against 8.93%. `street`, `real-street`, `busy-street` and `reorder` miss as many as before.

**Test.** `ThinStream.LearnsHowLateTheSecondOfTwoPacketsCanBe` and `Reserve.OrdinaryRepairsLeaveOneForAReceiverThatIsOverdue`.
[A third entry](K7-reserve-went-to-the-first.md) has the rest.
