# Hard scenes and direct resends take more air than they should

**Since replaced.** A stream's rate and share are now held by [measured bytes](../measured-rates.md).

**Found by** a model that tested from outside, as pictures-9, and by a model that read the journal, as J39. J39 has since been mended by [measuring the channel](../both-paths.md).

**pictures-9.** Three streams of a hard scene took 35% of the air where 28% was allowed, because each claims four packets a frame and needs six. There are two mends.

- A stream could claim the size that its frames really have. [An earlier trial](../graded-pictures.md) of that missed 10.7% of frames, against 2.0%. The checker believes no claim over
  four packets, so it would also have to excuse more waits. And a stream that has a larger share cannot see that its scene has become easy again.
- The encoder could skip pictures to keep its share, as it does for a thin stream. By the sizes above, that would be a quarter to a third of them.

There is no third. Seven true pictures of six packets take 93% of the air, so on a full channel either a stream waits, or frames are skipped, or the share is exceeded.
Either mend takes pictures from drivers to leave air for other services. An operator who needs that air can lower `channel_percent`.

**A later attempt at pictures-9** built the second mend: the encoder skipped a picture whenever its frames had taken a whole frame more than was asked. Three streams of a drive into a forest shared 30% of
the air for 12 s. Their mean rate fell from 1.17 to 1.01 Mbps. The frames missed fell from 5.7% to 2.9% in that one run, but the frames due also fell, since a skipped picture is never due.
A camera at 30 pictures a second would then stutter on every hard road that is shared, and the checker has no rule that allows or limits such skips. We did not keep it.

**J39.** [Several designs of a guard](../airtime.md) all left the resend harmful on a crowded channel. A lightly crowded channel with resends, where they help most, looks to one car like a
heavily crowded one without them. The resend stays off by default.

**Test.** `KnownBugOfSharing.AStreamClaimsTheSizeThatItsSmallestFramesReallyHave` and `KnownBugOfResends.TheyDoNoHarmOnACrowdedChannel` are expected to fail.

**A later attempt at J39** gave the guard two thresholds, so that resends which stop at 30% of damaged frames resume only at 20%. It lessened the harm, did not end it, and cost the light crowding where resends
help most. It was not kept. These are the frames missed by ten convoys in 20 s, over three seeds.

| crowding | resends off | on | two thresholds | and no extra copy of a request |
| --- | --- | --- | --- | --- |
| 0.1 | 5.6% | 1.2% | 1.9% | not run |
| 0.3 | 7.9% | 13.7% | 10.7% | 10.2% |
| 0.5 | 11.3% | 18.5% | 14.9% | 13.5% |

The lone stream of J39, and the harm of resends without a reading, have [a file of their own](J39-lone-stream-resent-little.md).
