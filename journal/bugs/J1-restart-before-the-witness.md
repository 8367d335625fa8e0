# A restart hid a put-back disk from a witness that returned later

**Found by** the project itself, while it mended [vault-3](vault-3-late-witness.md). It was a part of [J1](J1-doubtful-bills.md).

**How it showed.** In a city of six, three homes of a shard were put back while the only relay that could tell was cut off. They caught up by counting each other as sound, and restarted.
When the witness returned, the bill stayed sure without an acknowledged entry.

**Cause.** A witness judged only the stamp with which the present life had begun, and that was by then a later one. Which shards had been counted was known only to the process.

**Fix.** A disk keeps how each life found it, with the shards that were counted and those not yet regained, until it has heard from every relay that shares a shard with it. Each hello gives
the last stamp that its sender had from an earlier life of the receiver. If that lies between how a life found the disk and that life, the disk was put back. It then gives those shards up, as
that life would have.

**What lost,** on paper. The witness's usual sighting will not do, since another home's word of a later life replaces it within seconds. So it keeps apart what it heard itself. To go on
claiming the old stamp would make every witness of the later lives cry rollback. To give up all that was counted since would raise a false doubt after a rollback within the cover.

**Cost.** Sixteen bytes in each hello between relays, and for each site on disk. A start takes one more write.

**Test.** `LateWitnesses.FindOutThreeDisksThatHaveRestartedSinceTheyCaughtUp`, seen to fail without the fix. Two more show that a disk which only restarted, or was regained from a majority,
raises no doubt. It was not tried on real processes.

## Two gaps that were left

**How they showed,** in virtual time. The witness heard the put-back disks, but its answers were lost, and either side then restarted. Or the disks already had 32 starts that waited for another
witness. The bill stayed sure both times.

**Cause.** The witness moved on to the new life's stamp as soon as that life could hear it, and kept the old one only in memory. A disk noted no start past the 32nd.

**Fix.** A hello now says that its sender has had the witness's stamp, and has stored what it showed. Only then does the witness move on. A disk keeps every start that waits.

**What lost,** on paper. To drop the oldest start moves the gap. To join two starts makes a witness of the life between them cry rollback.

**Cost.** One more hello when two relays meet. While a witness is missing, each restart that catches up can add about 90 bytes to the record, without a limit.

**Test.** `LateWitnesses.FindOutThreeDisksThoughEitherSideRestartsAsTheyMeetAgain` and `LateWitnesses.FindOutThreeDisksHoweverManyEarlierStartsWaitForAnotherWitness`, both seen to fail without the
fix. They were not tried on real processes.
