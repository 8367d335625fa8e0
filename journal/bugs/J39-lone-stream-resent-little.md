# A lone stream resent little

**Found by** a model that read the journal, as part of J39.

**How it showed.** A lone stream of 6 Mbps on the default radio, with no reading of the channel, left most of its airtime for resends unused.

**Cause.** A sender resent nothing unless its ration was twice what its usual losses need, and its own video left less room than that.

**Fix.** Once is enough for a stream that hears no other. Beside others, whose resends take the same room, it is still twice.

**Test.** `Resend.ALoneStreamUsesItsAirtimeAtTheDefaultRadioRate`, which was the expected failure.

**Cost.** About 0.2 points more frames are missed at the crowding where resends stop. These are the frames missed by six convoys of `real-street`'s adaptive video in 15 s, in percent.
Runs with a reading have 16 seeds, and the others 12. The standard errors of the differences are up to 0.3 with a reading, and 0.7 without.

| `crowding` | 0 | 0.1 | 0.15 | 0.2 | 0.25 | 0.3 | 0.5 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| with a reading: twice | 0.9 | 1.6 | 4.3 | 11.6 | 14.0 | 14.2 | 18.3 |
| with a reading: **once** | 0.9 | 1.3 | 2.7 | 8.3 | 14.2 | 14.4 | 18.3 |
| without: twice | 1.2 | 1.5 | | 21.7 | 55.5 | 75.4 | 88.8 |
| without: **once** | 1.2 | 1.5 | | 20.8 | 55.4 | 75.2 | 88.8 |
| resends off | 7.9 | 10.1 | | 13.0 | 14.6 | 16.2 | 23.4 |

**What lost.** Once for every stream missed fewer frames on shared channels too: 2.3% for 2.5% among three streams, 11.1% for 11.7% among six, and 5.3% for 6.8% on a road. But six streams lost
8.35% of beacons in place of 8.0%, and `Simulate.CellularStillRescuesFramesWhenStreamsThatShareAChannelResend` failed, with 851 rescues where it demands over 913.

**What is left.** The last three rows are the first measure of resends without a reading. A car then cannot see the crowd, so its resends cause more loss, and that more resends. Neither factor matters to it.
We tried no new fix. [Guards that went by the loss](../airtime.md) had all failed, and sending no resends without a reading would take them from every such radio on a quiet road, where they cut the misses to a sixth.
`KnownBugOfResends.TheyDoNoHarmOnACrowdedChannelThatTheRadioDoesNotRead` is expected to fail.
