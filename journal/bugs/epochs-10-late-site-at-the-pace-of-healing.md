# A late site got its shards at the pace of healing

**Found by** a model that tested from outside. It is epochs-10.

**How it showed.** With `heal_after_s` at a week, it had 35 of 198 shards after 90 s.

**Cause.** Moves that nobody has just asked for were spread over `heal_after_s`.

**Fix.** A move counts as asked for until the shard has the homes that the city file gave it. Other moves are spread over ten minutes at most, which by itself was too slow for the test.

**Test.** `BadMoves.ALateSiteGetsItsShardsHoweverSlowHealingIs`, which was an expected failure.

**Cost.** A long `heal_after_s` now only delays healing, and does not slow it.
