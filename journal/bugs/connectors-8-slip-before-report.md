# A slip before the first report withheld video for good

**Found by** a model that tested from outside, as connectors-8.

**How it showed.** 0 of 240 frames were shown after seven truthful reports.

**Cause.** Slips were found only between two reports.

**Fix.** The lag that stood when the first report came is cancelled, if that report calls a frame fresh to within 5 ms of the declared delay.

**What lost, and wrong guesses.** Letting any report do that would excuse a queue that the reports share. Accepting any age up to the delay would let
ffmpeg's reports, which understate by up to 40 ms, excuse a lag.

**Cost.** A queue in the network that holds up both the frames and the first report passes for a slip. It would be as unseen had it been there from
the start.

**Test.** `CaptureClock.TheFirstReportTellsASlipBeforeItFromALag`.
