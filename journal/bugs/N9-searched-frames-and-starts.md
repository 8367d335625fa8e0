# Seeds in which a whole frame was not shown, or a stream did not start

**Found by** the fault search. They are N9 and the shared seeds of those two clauses, with 3,000 fresh seeds from 79000000000 on.

**How we traced them.** We printed each withheld frame's time to spare at the screen beside the checker's margin, and each sender's claims beside the emulator's count.

| cause | seeds | what was done |
| --- | --- | --- |
| Notices just ahead of a frame had no clock bound, and on a crowded channel they may be the only ones. Frames were withheld with up to 44 ms to spare. | 857001305, 79000000131 | [Fixed](juniper-1-notices-lacked-the-clock-bound.md). |
| The checker's best bound left out the clocks' true drift, which no car can know. Frames seemed to have up to 72 µs to spare. | 660001041, 77000000560 | The records have each drift, and the checker adds it, with either sign. |
| The checker demanded a start from frames that came whole too late to be decoded. | 660003209, 78000000395, 79000000061 | A frame counts towards a start by the rule that holds for a running stream. |
| Cars that were not told of their radio's slots claimed the airtime of 802.11p, and the checker disbelieved them. | 77000000359, 77000001786, 78000000626 | It believes a claim up to the airtime of the radio as it was described. |
| The checker demanded the count of a viewing throughout which its car was paused. | 857002164 | It does not. |

**What is left.**

- Frames with 1 to 8 µs to spare are still withheld, as [before](J49-just-in-time.md). The scene of 660001041 has them in 9 of 24 seeds.
- In 660003209 nearly every key frame comes too late, which is K9. The rule had caught that only if one came in its last milliseconds, so K9's test now counts viewings without a frame.
- 78000000173 waits though the checker sees room. Its neighbours' channel is full by the same count, so the car probably holds back for their sake. That is not proved.
- N9's own seed had 44.3 ms, like the drifting ones, and now passes.

**Test.** `ChannelRule.TheDoubtFollowsTheClocksTrueDriftBothWays`, `FailoverRule.AStreamMustStartOnceItsFramesComeInTimeToBeShown`,
`Census.AClaimIsBelievedUpToTheAirtimeOfTheRadioThatItsCarWasToldOf` and `Pauses.TheCheckerDemandsNoFramesOfAViewingWithinOne`.

**Cost.** None to the product.
