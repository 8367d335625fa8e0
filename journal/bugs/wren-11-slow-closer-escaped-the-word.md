# A closer's slow clock let a short day escape the operator's word

**Found by** a model that tested from outside. It is wren-11.

**How it showed.** After a rollback, a machine whose clock was a day slow closed a day short. The operator named the day of the loss, and the short day stayed sure.

**Cause.** A statement was dated by the lesser of that clock and the relays', and the word spares statements from before its day.

**Fix.** A majority of the relays alone dated it at first, and [the median of all clocks](lapwing-2-to-8-second-look-at-doubt.md) does now. The lesser time still decides whether a day is over.

**Test.** `test_a_closers_slow_clock_lets_no_day_escape_the_operators_word` failed before.

**Cost.** A lone relay's fast clock can now cause a false doubt, which is lapwing-5.
