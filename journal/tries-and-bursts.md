# Counts that only one car had

**Decision.** A stranded viewer's tries report its stream's earlier days. A fruitless search ends with a try at another relay. A car that no relay answers
deposits every 25 ms in a burst, unless other streams share its channel. [bills-that-stayed.md](bills-that-stayed.md) has the causes.

## The day before

The plan was to send a report after an answered try. But a viewer asks for answers only while most of its credit is left, and only at one relay. So each try now has up to
two legs of earlier days, without their frames. That adds about 20 to 30 bytes, and needs nothing new on the wire.

Seed 857002273 passes. Ten trials with an outage up to or over midnight were short by 993 to 1,264 bytes, and all are now exact.

## Deposits in a burst

The trials lose 86% on the radio while all relays are dead, and then put one car's disk back. The cost is in points of missed frames, over 24 seeds in which no relay works.

| design | short bills in 200 trials | cost |
| --- | --- | --- |
| a lone stream, every 400 ms | 55 | |
| a lone stream, every 25 ms over 30% loss (kept) | 0 | 0.01 ± 0.03 |
| a shared channel, every 400 ms (kept) | 41 | |
| a shared channel, every 50 ms over 60% loss | 2 | -0.01 ± 0.07 on 802.11p, and 0.08 ± 0.19 on NR-V2X |

**Wrong guess.** Those figures made the last design look free. But it failed three more of 1,600 seeds of the search, all on crowded channels, where collisions look like a burst.
With 60 seeds each, the scenarios of 14100000290 and 14100000632 failed no more often, but missed 0.3 and 0.7 points more. So that case stays a known bug. The commit
"Hurry no deposits among other streams" removes the design. It needs a way to tell a burst from a swamped channel.

The earlier try also hurried while a relay answered but could not get its totals acknowledged. That relay has a count of its own, so we no longer do.
`ThinStream.AReceiverLeavesARelayThatLosesTheOthersRepairs` is such a case, and fails without this condition. Its scenario's weak failover in other seeds is not mended.

## A lone viewer's last tries

These are the mean unbilled bytes of 12 seeds, when the disk is lost after the search.

| city | before | with a last try elsewhere |
| --- | --- | --- |
| 3 sites, one dead | 300 | 0 |
| 9 sites, one dead | 513 | 0 |
| 9 sites, two dead | 564 | 173 |

If the credit ends before its lease, this costs the viewer its last try at its own relay. A disk that is lost during the search still leaves the latest tries unbilled.
Following each with one elsewhere would halve the time that the last credit lasts, so we did not build that. We tried naming first the leg of which no relay had been told. For a disk that is lost
after 4.5 s, that took 151 bytes to 76 with nine sites, but 0 to 76 with three, so we left it out.

## The search

Of 800 seeds from 14100000000 and 800 from 871000000, 7 failed before and 8 after, all by rules of failover. The new one is 871000038, which the longer tries flip. Its scenario
failed in 12 of 60 other seeds before, and in 18 with these changes and the design that was removed. None of 300 seeds from 872000000 failed. They missed 18.422% of frames before and 18.423% after, and their upkeep was
1.130% and 1.133%. Both differences are within one standard error. The later program also had that day's changes to relays' seats.
