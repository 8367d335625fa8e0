# Lost adjustments passed for none

**Found by** a model that tested from outside, as vault-1.

**How it showed.** Cars reported a day after its close, and a sure bill had 10,713 bytes. After every disk was lost and the night's backup restored, a
sure one had 1,603.

**Cause.** [The earlier bills](desk-1-sampled-witness.md) were kept without their adjustments, because closing may move undated bytes to another
day.

**Fix.** Adjustments are kept apart, and compared for a day whose eve is closed while no later day is. Nothing can move out of such a day, and it is
the one into which the timer's adjustments fall.

**What lost, and wrong guesses.** Sums from each day on never fall, but a bill for one period cannot see them. Telling undated bytes from late ones
needs every bill to be read by stream.

**Cost.** Adjustments in an open day that lies before a closed one are not compared, nor are those of a shard that has had a day closed twice. [A later rule](till-2-which-adjustments-may-move.md) compares both.

**Test.** `test_lost_adjustments_are_missed_too` in `tests/programs/test_witness.py`, seen to fail without the fix. The tester's script holds.
