# After one lost sentence, no fix from gpsd had a heading again

**Found by** a model that read the code, as a lead. We reproduced it with gpsd 3.22, and call it gpsd-1. Release 0.4.0 has it too.

**How it showed.** A receiver sent GGA, GSA and RMC for each fix, and one RMC was lost. With 1 m of noise and a stop at a light, real cars then had no car ahead for 22%, 0, 0 and 37% of four drives.

**Cause.** gpsd learns which sentence ends a fix, and after such a loss it takes two for the end, for good. Its first report has no course, and a speed that it works out from the positions. We took that, and dropped the second as a repeat.

**Fix.** If a later report completed one fix, the next is held for its own, for up to 0.8 s. It keeps the date of its first report. Three of those drives were run again, and none lost the car ahead. One found it 4 s later than with no loss.

**What lost.** Passing the first report on at once, and then taking the fix again in its place, needs no wait. But other cars hear the first meanwhile. A receiver that repeated its position seemed to stand, and in the made-up drives
the car ahead then came and went, or a car further on was shown.

**Cost.** In that state each fix is passed on when its last sentence has come, as it is when no sentence was ever lost. The first fix after a loss still lacks its heading.

**Test.** `test_one_lost_sentence_does_not_cost_every_later_fix_its_heading`, with the real gpsd. It failed before.
