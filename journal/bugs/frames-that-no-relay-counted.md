# The relays' counts of frames stood still

The test of the alerts sometimes never saw a rescue in Prometheus, though its viewer had 154. We first put that down to a busy machine.

A viewer files its frames under the site that repairs them, and sends its reports to whichever relay has its heartbeat. A relay counted only a report's first entry, which is
its own site's. With one viewer and three equally near relays, the count stopped within 15 s in 7 of 10 runs, and in 6 of 9 with 0.7.0. The ledger was right, but the new alerts rest on those counts.

| option | outcome |
| --- | --- |
| File the frames under the relay that is reported to | Not built. The ledger's figures by site would no longer say who served the viewer |
| Count only between reports with consecutive numbers | Not built. A car with several streams shares one numbering among them |
| Also count the growth of the stream's entries for other sites | Chosen. The count followed in 10 of 10 runs |

The cost is that a viewer which reports to two relays by turns is counted at both. The sums were 0.9 to 1.6 times the viewer's own count. The alerts use ratios. It is a known issue.

## Two tests that were wrong

- The same test waited 30 s for a sender to spend 200 kB, which takes 27 to 36 s. It now waits twice for 100 kB.
- `outside.pictures` said that two cars differed in one frame. In 48 short runs on crowded cores it happened once more, and the two pictures were frames 8 and 72. Labels repeat after 64, and the
  second screen's reader had stalled between its clock reading and its read. It now numbers a picture after the read. The first failure's pictures were not kept, so its cause is inferred.
