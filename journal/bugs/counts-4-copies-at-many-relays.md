# A viewer without repairs held five entries for each relay

**Found by** running the case of counts-4 again, which a model that tested from outside had written.

**How it showed.** In 60 s the entries that a viewer held went from 4 to 15. No bill was wrong.

**Cause.** A car kept four copies of counts for each leg. Since it asks every relay in reach in turn, that bound grew with their number.

**Fix.** Of a stream's copies that are over 10 s old and have at most 500 bytes, only the newest two stay. Restored copies are left alone.

**Test.** `RelayCounts.OfQuestionsToManyRelaysInTurnStayFewAndPushOutNoOther`, and that case.

**Cost.** If a relay can save nothing for over 10 s and then dies, a lost answer of about 73 bytes can hide behind each copy that was dropped. The car's own count still has all that it received.
