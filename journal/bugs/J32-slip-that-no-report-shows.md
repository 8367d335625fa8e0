# A camera that counts frames is withheld for good after a slip

**Found by** our own reading of the limits of 0.4.0, as J32. It is open, and no fix can exist.

**How it shows.** A camera makes its timestamps by counting frames, and misses two. Its reports keep true time. From then on its fresh frames seem 67 ms old, until it restarts.

**Why no fix can exist.** Take a second camera with true timestamps, whose encoder falls 67 ms behind at that moment and stays so. Both pause for two frames, and then send the next timestamp, with the same reports. Every
header and arrival time is the same, so any rule shows both or neither, and the second one's frames are stale. The pictures differ only by one larger step of the road, which a car that stands does not have. `counted_timestamps`
showed both, and was [removed for that](K3-lags-without-evidence.md).

**What helps.** The log names the cure, which is to stamp each frame with the time of its capture. Reports that slip with the timestamps end it too.

**Test.** `KnownBug.ACountingCameraWhoseReportsDoNotSlipWithItIsWithheldForGood`. `CaptureClock.NoReportExcusesALag` gives packets of the same kind, and demands that they stay old.
