# Two closes kept overtaking each other

**Found by** the check from outside, in which a close once took 48 s and so met the last blackout (`ledger.not_closed`).

**How it showed.** It came back on a machine with a load of 80. Both closes ran for 47.8 s, and were still in their first 100 shards. In the last 9 s the relays were
nearly idle, and a bill took 1 s.

**Cause.** A closer that was overtaken paused for 50 ms, twice as long each time, and then overtook its rival. Behind [a queue of bills](J31-a-request-for-each-question.md)
an attempt takes seconds, so each spoiled the other's until the pauses were that long, and both then slept.

**Fix.** It watches the shard until its rival has closed it. It takes over only after 1 s plus four times what its own attempt took.

**Wrong guesses.** The checks against the witnesses were suspected, and did read archives twice and every shard's ballots once more. That is mended, but the run that
failed already had that change, and the batches.

With the fix, the closes of two runs of that check took 17 s and 6 s, at loads of about 60.

**Cost.** A closer that is overtaken by one which then dies waits that long.

**Test.** `OvertakenClose.LetsItsRivalFinish`, seen to fail without the fix, and `OvertakenClose.TakesOverFromARivalThatHasStopped`.
