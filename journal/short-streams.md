# A stream's first picture owes nothing to the last stream's share

**Status.** It stands, and follows up [the last search](thin-failovers.md#the-last-search).

**The problem.** Several failures of promise 5 had never been traced. We guessed that the three on the channel's places had one root in [the queue](queue-of-claims.md). They had three, and only one is there.

| seed | what the checker said | cause | outcome |
| --- | --- | --- | --- |
| 991000770 | A stream waited though there was room. | A car held its new stream's first picture, which has its full size, against the last allowance of its previous stream. It took its source for one that does not shrink, and claimed 34% of the channel in place of 9%. | That picture now clears the allowance. |
| 840001665 | A stream began on a full channel. | There were never four. One car left, another sent one frame, and the first was back after 342 ms. The lab counts in slots of 250 ms, and found that car's video in each. | The lab leaves out a car that has said that it has no place, until it sends video again. |
| 660001041 | Two whole frames were not shown. | The best possible clock bound left them 27 and 29 µs, and the car's own was about 50 µs looser. | It is the [limit](../docs/requirements.md#what-software-cannot-see) that a frame needs 0.1 ms to spare. |
| 840000516, 840002932 | A viewer had no path before it joined. | A burst took every offer of its sender for 2.4 and 1.6 s. | They have a row and an expected failure. |

The false claim was over after five frames, but its offer was repeated for 2 s, because a changed need does not renew an offer's signature. We left that, since we have no other case of it.

Two streams that begin within one frame still take the same place. Neither can have heard the other, so a mend must delay each start on a nearly full channel by an exchange of offers. We did not try that.

## Hunger on a radio with slots

A viewer there went 16 s without a rescue, at times with over 20 kB of budget to spare. Each loss is a block of two packets or more, with about an even chance of being repaired in time.
[Hunger](narrow-rescues.md) waits for a better offer than that until 128 frames have been missed, and few come. So it is no matter of fairness between receivers.

We tried measuring an offer against those that this receiver has missed since its last rescue: against the best of them, and against 1.3 and 1.7 times their mean. In three seeds of the known issue's load,
violations went from 15 to 8, 7 and 13. Streams of 0.5 Mbps with 15% fades had 16 or 17 under every rule. The best rule then ran on 16 fresh seeds:

| | violations | frames rescued | missed | cellular share |
| --- | --- | --- | --- | --- |
| as it is | 52 | 2,703 | 17.8% | 4.6% |
| against 1.3 times the mean | 36 | 2,593 | 18.0% | 4.8% |

Missed frames vary by nearly three points from seed to seed, so that column decides nothing. The rule left two thirds of the violations, and spent more bytes on no more rescues, so it was not kept.

A broken `rescues_stopped` was once seen on `busy-street` with seed 960002. It did not come again with resends on or off, on the whole scenario or on the smaller one of `both_paths.py`.

## The next search

Of 2,100 fresh seeds (300 from 857000000 on, and 1,800 from 857001000 on), 10 failed, so the rate is as it was. Two failures of promise 5 were of new kinds, and have rows in the known issues.
In 857001305 a new viewer's clock bound was 45 ms loose until its first notice came, which the checker does not allow for. We did not trace 857001111.
