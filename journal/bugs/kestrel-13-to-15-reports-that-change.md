# Reports that were late, or were set back, misled the car

**Found by** a model that tested from outside. They are kestrel-13 to 15, and the rest of [linden-1](linden-1-to-6-third-look-at-cameras.md) and [maple-8](maple-8-impossible-reports.md).

| id | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| 13 | One report that came 45 ms late ended the video at the car's next restart. | An amount that fell to zero was not written, so the file kept the old one. | It is written like any other. | `ReportsMemory.AnAmountThatIsTakenBackIsNotKept` |
| 14 | Reports that were 48, 48, 32 and 16 ms late ended the video for good. | Only a single gain of over 20 ms was taken back. | Gains in a row add up, if each is more than a clock's drift. | `Understatement.NorAreOnesThatBecomePromptByDegrees` |
| 15 | After a camera's clock was set back by 1 s, the car's next run showed 422 pictures at 220 ms. | The step passed for a hold-up, which was not kept, and the next run believed any understatement. | What frames show under such reports is kept too. A run that did not hear the camera start explains only the amount that it knows of. | `Understatement.AClockThatWasSetBackHidesNoLagFromTheCarsNextRun`, `Understatement.OneThatWasSetBackWhileTheCarWasOffVouchesForNoFrame` |

**What lost.** Taking back every gain would let a fast clock wear the amount away during a lag. Keeping the whole hold-up would end the video of a camera whose frames were held up beside its reports.
Our first try forgot the last 20 ms of a step during a long lag, and the test caught it.

**Cost.** Reports that stay late are just like reports whose clock was set back. So a sound camera whose reports are over 20 ms late when the car stops now seems that much older until it starts again.
An ffmpeg whose reports lose over 50 ms while the car is off is refused until it starts again, where it was shown before.

**What is left.** Each of these has the packets of another camera, for which the answer is right.

- Reports that become prompt by under 2 ms a second are not taken back: `KnownBugOfCameraClocks.ReportsThatBecomePromptByUnder2MsASecondEndNoVideo`.
- Nor are those that become prompt while the car is off: `KnownBugOfCameraClocks.ReportsThatAreLateUntilTheCarRestartsEndNoVideo`.
- A step that the car did not see hides a lag of its own size: `KnownBugOfCameraClocks.AClockThatIsSetBackWhileTheCarIsOffHidesNoLagOfThatSize`.
