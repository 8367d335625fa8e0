# The incident film said VIEW LOST for video that the driver had

**Found by** a model that tested from outside, as port-9. The step of the clock was its lead.

**How it showed.** Kept video filled a disk of 12 MB, the car was stopped, and it later drove again. A film of the first drive said VIEW LOST in 301 of
301 frames, where the driver had 150 pictures. `disk_trouble` was null all along.

**Cause.** The film took every time without a picture for a lost view. That is also what a full disk, a stopped car and a clock that is set forward leave
behind. The status asked the record only whether it hung.

**Fix.** A lost view now needs proof, which the lines give: a line that says `lost`, and the next line of the same unbroken record. A break is written at each
start, in place of lines that are dropped, and where the wall clock steps. Where the lines tell of video and no picture is kept, the film says
`SHOWN, BUT NOT KEPT`, and it goes on to the end of that video. Anywhere else it says `NO RECORD`. Failing writes of the record are in `disk_trouble`.

**What lost.** Writing the short stand-ins when the pictures do not fit helps only while the disk takes something. Repeating a blank's entry every second
would prove a gap up to a power cut, but files of blanks would then push out the video. A full record does not fail `/ready`: it stops no video and loses no
bill, and a supervisor that restarted the car for it would lose the lines that wait for room.

**Cost.** The text files have a new kind of line, which 0.4.0 skips. A loss that a kill or a power cut ends is filmed for 0.2 s, and as `NO RECORD` after that.
A clock that is set forward while an output watches nothing is noticed only at its next line, so that idle time is `NO RECORD` too.

**Test.** In `test_seen.py`, `test_the_film_says_that_the_view_was_lost_only_where_the_lines_prove_it` and
`test_a_record_that_cannot_be_written_is_reported_and_stops_no_video` failed before. The suite `RecordLines` covers restarts, records of 0.4.0 and steps of the clock.
