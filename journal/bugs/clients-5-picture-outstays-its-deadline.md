# A picture stayed in the pipe after its deadline

**Replaced,** but for a pipe's reader, by [the display's own check](../display-checks-last.md).

**Found by** a model that tested from outside. It is clients-5.

**How it showed.** 6 of 231 pictures were begun up to 54 ms after capture. At 1920 by 1080 a waiting reader finished 66 of 347 late.

**Cause.** The pipe was looked at only every 5 ms. The margin was counted before scaling and copying, and the last check had none.

**Fix.** The last reading of the clock comes just before the first byte is written, and the output wakes when a picture could no longer be finished in
time. It allows 0.5 ms for the reader to wake, and 0.5 ms plus 1 ms for each 1.2 MB to read. A reader that was lately slower gets up to 4 ms more,
which wears off in 8 s.

**What lost, and wrong guesses.** The fixed allowance alone was not enough on a machine with a load of 43 on 32 cores: no picture was begun late, but
2 of 73 were finished up to 0.49 ms late. With the learnt part, on the same busy machine, that script got only 42 pictures from its camera of 35 to 45
ms, which is too few for a verdict.

Both scripts have since held once on a quiet machine. At a load of 40 the first held, and in the second 1 of 51 pictures was finished 0.69 ms late.

A reader that pauses inside a picture can finish it until it is 184 ms old. We tried taking the rest back at the deadline, which can only end the
reader's stream. With a camera of 35 to 45 ms and no fault but a busy machine, ffmpeg, cat and `sidelink-play` each lost their stream three times in a
minute. A player that does not open the pipe again would then keep that road for good, which is worse, so we undid it. A pause just after the last
byte is as late, and no writer can see it.

Reviews then showed that finishing is a choice, so we measured the cut again. It takes two lines: a road is stalled at its deadline, and the output wakes then.
The known bug's test then holds. ffmpeg read 2,700 pictures at 720p, on four cores.

| time left for a picture | busy loops on those cores | streams that ended, and pictures shown | the same with 4 ms more allowance |
| --- | ---: | --- | --- |
| 25 ms, but 0 to 15 for a tenth | 0 | 0 and 2,636 | 0 and 2,594 |
| the same | 4 | 0 and 2,606 | 0 and 2,592 |
| 0 to 15 ms | 0 | 0 and 2,202 | 0 and 1,514 |
| the same | 8 | 2 and 1,901 | 0 and 976 |

We had expected far more ends, so the cut is probably the right fix. It has [since been made](suspects-25-picture-finished-late.md).

**Cost.** At 1280 by 720 a frame must be ready 2.2 ms before its deadline, where it was 0.75. The frames that this costs have not been measured.

**Test.** `RawOutputTest.APictureThatCouldNotBeReadInTimeNeverEntersThePipe`.
