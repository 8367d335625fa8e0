# A stopped sidelink-play left its road, and two outputs could share an SDP file

**Found by** models that tested from outside, as leads from the code.

**How it showed.** Neither was shown from outside. A screen that keeps its last picture would keep the road after SIGTERM. A player of a shared SDP file would show the other output's car.

**Cause.** The signal ended the player at once. The config compared every destination but that one.

**Fix.** The player blanks on SIGTERM and SIGINT, and then ends by that signal. The config is refused.

**Test.** The two `..._player_that_is_stopped_leaves_no_road`, and a case of `test_a_value_that_fails_only_at_the_start_is_named_with_its_line`.

**Cost.** A player that hangs inside its sink no longer ends at the first SIGTERM.
