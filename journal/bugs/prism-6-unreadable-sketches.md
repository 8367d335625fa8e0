# An unreadable file of sketches ended a moving car's video

**Found by** a model that tested from outside. It is prism-6.

**How it showed.** Reading `pictures-seen.old` gave EIO, and no picture was shown. The manual said that a failing disk stops no video, and `disk_trouble` stayed empty.

**Cause.** The fix of inputs-5 took a picture that could not be compared with every sketch for one with no evidence at all. Nothing was written meanwhile, so the bad file was never replaced.

**Fix.** Once a read has failed, or has hung for 30 s, pictures are judged by the file that could be read and by this run's own. Those that pass are marked as unverified, as under `require_reports = false`.
So none is shown as live, and a freeze or a loop is still withheld. Sketches are written again, so the bad file is replaced within 72 minutes of video. `disk_trouble` names it. The metric counts only writes, as its help says.

**What lost.** Calling pictures live after some seconds without a repeat would pass any longer replay, which was inputs-5.

**Cost.** A moving car whose camera replays just what the unreadable file holds shows one pass of that, under the label.

**Test.** `LastingLiveness.AFileThatCannotBeReadStopsNoVideoAndTheOtherStillShowsAReplay` was the expected failure. `AReadThatHangsStopsVideoForOnlyHalfAMinute` and
`test_an_unreadable_memory_of_pictures_marks_a_moving_cars_video_until_it_is_gone` are new. `NothingIsLiveUntilTheSketchesHaveBeenRead` now counts a picture as live only if it would go without the label.
