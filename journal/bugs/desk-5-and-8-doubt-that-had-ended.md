# A doubt that had ended came back

**Found by** a model that tested from outside, as desk-5 and desk-8.

**How it showed.** An accepted loss was made up, and bills were sure again. In a city of seven every later backup's bill still exited 1, and so did the live one once
the sites had changed. The other way round, a backup could be sure as soon as site 0 alone had the missing entries.

**Cause.** Each reader worked out anew whether a majority of the homes had copied the disk that returned, by today's homes. A backup has only site 0.

**Fix.** The first home that sees such a majority writes that down, for good. A backup writes it too, but only if it was so before its entries were read.

**Cost.** One more question for each shard of a backup.

**Test.** `AcceptedLoss.ABackupIsInDoubtForJustAsLongAsTheBill` and `AcceptedLoss.ADoubtThatHasEndedStaysSoWhenTheSitesChange`.
