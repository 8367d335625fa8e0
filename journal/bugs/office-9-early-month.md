# A half-closed day that had not begun could not be finished

**Found by** a model that tested from outside, as office-9.

**How it showed.** Bills advised a command that refused.

**Cause.** `close` looked only at the date.

**Fix.** A period that has begun to close can always be finished.

**Test.** `test_a_day_that_has_not_begun_can_be_finished_after_its_months_early_close_failed` in `test_closing`.
