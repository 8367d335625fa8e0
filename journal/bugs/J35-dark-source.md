# The cap breaks when a source goes dark

**Found by** a model that read the journal and the manual for what they left open. It is J35. A model that tested from outside then measured it.

**How it showed.** A source of 4 Mbps with a floor of 90% fell to 2% just after heavy repairs, and a window reached 12%.

**Why there is no cure.** Take any repair, and the window that begins just before it. All of that window's video is still to be captured, and the
source may send frames of a few bytes from then on. So a sender that must keep the cap whatever its source does can buy no repair at all. It could
only pad the stream, or end it on paper, and both hide the excess. What it can choose is how much future video to count on, and the excess is at most
8% of what then fails to come. These are the missed frames of `scenarios/street.toml` in the simulator, and that case's excess on real processes:

| video counted on | missed | excess |
| --- | --- | --- |
| 90% | 6.17% | 126 kB |
| 25%, the default for any encoder but ours | 6.24% | 22 kB |
| 5% | 10.43% | not run |
| 2% | 13.86% | none |
| nothing | 13.86% | not run |

**Fix.** None for other sources. The default is already near the knee, and only generated frames have 90%. The lab's checker no longer excuses the
built-in encoder, as the check from outside already did not, and the first 600 seeds keep that rule.

**What is left.** The built-in encoder keeps its floor in each frame that it sends. If the camera's pictures are withheld or dropped, for under 200 ms
at a time, the stream can still fall short. We did not test that.

**Test.** `KnownBug.ASourceThatGoesDarkAfterRepairsBreaksTheCap`, and `BudgetRule.OurOwnEncodersShortfallExcusesNothing`.
