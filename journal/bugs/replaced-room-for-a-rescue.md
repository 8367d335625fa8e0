# The checker owed a thin stream fewer rescues than before

**Found by** a model that [reviewed the changed tests](../review-of-replaced-tests-2.md).

**How it showed.** Under 0.68 Mbps, or in a stream's first seconds, a sender that had spent under 85% of its cap could refuse every rescue and pass.

**Cause.** The fix of [J50](J55-last-allowances.md) replaced that limit with room for a repair and a failover, which is more than 15% of a small cap.

**Fix.** A rescue is owed when either condition holds.

**Test.** `FailoverRule.RescuesAreOwedUntilMostOfASmallCapIsSpent`.
