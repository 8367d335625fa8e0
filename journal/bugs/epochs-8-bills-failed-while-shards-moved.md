# Bills failed while shards moved

**Found by** a model that tested from outside. It is epochs-8.

**How it showed.** With relays 150 ms apart, 2 of 9 bills during a change of sites had no figures.

**Cause.** A bill followed the mover to the next epoch before the other homes had heard of it, and took their referrals for final.

**Fix.** If such homes leave it without a majority, it asks again, and waits for them as it does for a shard that is moving.

**Test.** `FindingHomes.ThoseThatHaveYetToHearOfTheirEpochAreAskedAgainAsALastResort`.
