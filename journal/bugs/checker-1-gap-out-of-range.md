# The cap broke across the gap of a viewer that was out of range

**Found by** a model that made the checker stricter. It is checker-1.

**How it showed.** A lone viewer heard nothing for 25 s and came back. Its stream was billed 264 bytes in a window with no video.

**Cause.** The sender dropped the viewer after 15 s, stopped its video, and only then sent its last report. For a viewer that comes back, that is one stream with
a gap. Repairs for a second viewer that left meanwhile had also counted on video that never came.

**Fix.** A stream that has dropped a viewer for its silence winds down. Once nobody watches, it ends its repair path first. It then sends frames until the last
reports are over, and until every open window keeps the cap with no more video, counting all credit as spent. A car that joins meanwhile begins the path again.
The viewer is dropped after 13 s, a second after it has left by itself, so the video still stops after about 15.

**What lost, and wrong guesses.** Waiting for the viewer's credit to lapse would have kept the video on the air for 29 s. So a viewer that hears its sender, but
is heard on neither link, can still send a last report after the video has stopped. A later stream of the same sender does not remember who was dropped.

**Cost.** If one viewer was dropped and the others leave later, the video goes on for 2 s or more. The reference scenarios do not change.

**Test.** `OutOfRange.TheCapHoldsAcrossTheGapOfAStreamWhoseViewerComesBack`, and two of the `RadioRange` tests. On real processes a blackout of 26 s broke the cap
by 240 bytes before, and keeps it now.
