# An outdated relay acknowledged a car that had yet to name its city

**Found by** reading the fix of shards-1.

**How it showed.** In a test that loses the car's question, a relay from before a growth acknowledged its reports.

**Cause.** The car named its city only in a question of its own, which could come after a report.

**Fix.** A car whose city is past version 1 sends its concerns with every report, until that session has answered a question or acknowledged a report.

**Test.** `ToldCity.GoesWithEveryReportUntilTheRelayHasHeardOfIt`.

**Cost.** The concerns' bytes on a report that overtakes the question. A car of 0.6.0 can still be acknowledged.

Making the relay wait for the concerns lost on paper: after any power cut, every car would have to ask before its first acknowledgement, in every session.

A tester then showed (nettle-4) that a car with a first city file, which had learnt of new sites as it drove, told nothing after its restart. Such sites now count as a later city.
