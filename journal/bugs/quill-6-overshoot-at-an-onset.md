# A second has too many bytes when a scene suddenly gets hard

**Since replaced.** A stream's rate and share are now held by [measured bytes](../measured-rates.md).

**Found by** a model that tested from outside, as quill-6.

**How it shows.** Heavy grain set in at once on a highway clip at 2.5 Mbps, and one second had 116% of the rate, where 110% is promised. The cap is not affected.

**Cause.** The encoder decides whether to skip a picture from an estimate of its size, which it has learnt on the easy scene. One frame then takes nearly four times the usual bytes at the coarsest
quantiser. Its tiles leave as they are made, so it cannot be taken back. The next pictures are skipped, but the second that ends with it is already over.

**Tried.** Both were measured in the encoder alone.

| rule | result |
| --- | --- |
| Skip any picture for which the second has no room, also if the stream is not thin. | It changed nothing in 48 drawn scenes, and the clip's frame is over before anything could be skipped. |
| Leave a frame unfinished at the tile that would pass 110%. | The clip's 116% and 112%, at 2 and 2.5 Mbps, became 110% and 107%. It never struck in the encoder's other tests. |

We did not keep the second. The lab's camera, its records and the checker take every frame that is begun for one that is finished, so all three would have to change with it. It also costs the driver
that picture, for 6% of one second on the free radio. It is the way to mend this.

**Wrong guess.** White noise on the drawn road never showed it, since the estimate sees that noise. The test hides its grain from the estimate altogether, and so reaches 167%.

**Test.** `KnownBugOfRates.ASecondOvershootsWhenGrainThatTheEstimateMissesSetsIn` is an expected failure.
