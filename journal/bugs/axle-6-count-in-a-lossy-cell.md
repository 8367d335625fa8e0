# A sender's count of its spending reads high in a lossy cell

**Replaced** by [measured-figures.md](../measured-figures.md).

**Found by** a model that tested from outside, as axle-6. It is open, and is left from [J45](J45-senders-count-read-high.md). Bills are not affected.

**How it shows.** In a cell that lost 10% of datagrams, `cap_used_share` read 5.4 to 6.5% high. Release 0.4.0 reads 14% high.

**Cause.** The sender counts the downlinks that each uplink will cause. If the uplink is lost, they are never sent.

**Why we left it.** A reply that does not come may have been lost on its way down, and is then billed. The sender cannot tell that from a lost uplink, and it never sees the downlinks to its receivers. Taking
the bytes back would make the figure read low in a cell that loses downlinks, which is the worse error for a cap. We built nothing. `--by stream` gives the share from the billed bytes.

**Test.** `KnownBugOfReports.ASendersCountIsTheBillThoughUplinksAreLost` is expected to fail.
