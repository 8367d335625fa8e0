# `seen` said that there was video while the car was dead

**Found by** a model that tested from outside. It is screens-11.

**How it showed.** Asked about a time 3 s after a kill, it printed the last line of video.

**Cause.** The lines were printed without the `Timeline` that the film uses.

**Fix.** Both use one `Timeline`. A line of video that it does not vouch for at `--from` gives way to one with the view `unknown`.

**Test.** `Seen.test_a_dead_cars_last_line_does_not_answer_for_later_times`.

**Cost.** A script that reads the lines meets a new view.
