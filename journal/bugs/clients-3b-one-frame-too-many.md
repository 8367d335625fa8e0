# `frames_shown` counted a picture or two that nobody took

**Found by** the mend of [clients-3](clients-3-shown-with-no-player.md), which left it.

**How it showed.** A car whose raw output never had a reader counted one or two frames as shown for each stream, in its metrics and in `ledger
--video`.

**Cause.** The core counted a frame when it handed it over. Totals never fall, so one that was then missed came off the next, and the last had no
next.

**Fix.** The core counts a frame only when its host says what became of it, by its stream and number. That also lays `rescued` and `narrow` to the
right frame.

**Cost.** The count lags by a frame, or by 200 ms after a stream's last. A picture that a reader finishes just as its watch ends counts as missed.

**Test.** `Seen.test_the_record_the_film_and_the_status_have_only_what_a_player_took` now wants none, where it allowed a fifth, and
`Usage.FramesOfWhichNothingArrivedAreDueAndMissed`.
