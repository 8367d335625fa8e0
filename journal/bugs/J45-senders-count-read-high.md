# A sender's count of its stream's spending read high

**Replaced** by [measured-figures.md](../measured-figures.md).

**Found by** a model that read the documents. It is J45.

**How it showed.** For an idle stream of 150 s, the `cap_used_share` on the sender's line was 11% over the share that its bill gave.

**Cause.** The figure was the budget's, which pays for the largest downlink that each message could cause. A call pays for three tries, and its reply usually has bare probes.

**Fix.** The figure now leaves out what each reply did not use, and 7 bytes for each answer, whose downlink the sender never sees. That is an estimate from the sizes in traces. The budget gets nothing back, so no car sends anything new.

**Wrong guess.** We took the old test's 8.6% for the whole error. Its stream lasted 20 s, and the sender's count is up to a second older than the relay's, which hid 3%. After the fix that stream reads about 3% low.

**What is left.** The figure lacks a stream's last second. Credit that lapses is counted as spent, and so is the largest price of a request over cellular.

**Test.** `IdleReports.ASendersCountOfALongStreamsSpendIsTheBill` holds 1% over 150 s. The old scene of 20 s is still an expected failure,
`KnownBugOfReports.ASendersCountOfAnIdleStreamsSpendIsTheBill`.
