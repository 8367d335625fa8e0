# Writes behind slow reads were done over and over

**Found by** a reading of the code. It came with [the batches](J31-a-request-for-each-question.md).

**How it showed.** Among 64 questions with 11 slow reads, a write was done up to 11 times. No total could change, since rows merge, but each round cost a sync.

**Cause.** A relay does all of a request's writes at once, and answers only the first questions. The rest are asked again.

**Fix.** A client puts its writes first, and a relay cuts its reply only before a question that it has not begun.

**Cost.** None was measured.

**Test.** `Service.AWriteIsNotDoneOverAndOverBehindSlowReads`, seen to fail without the fix.
