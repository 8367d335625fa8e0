# A bill advised closing a lost day again

**Found by** a model that tested from outside. It is quartz-8.

**How it showed.** Five of six disks were lost, so some shards forgot a closed day. The bill said only to finish closing it. The day then had 57,071 of its 59,935
bytes for good.

**Cause.** A day that is closed in only some shards was always taken for an interrupted close.

**Fix.** If a loss touches that day, the bill names the loss and says to restore the archive. `close` refuses while the loss has no last day.

**Test.** `test_a_day_that_some_shards_have_lost_is_neither_closed_again_nor_backed_up_as_whole`.
