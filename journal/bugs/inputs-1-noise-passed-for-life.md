# Heavy noise made a frozen camera live

**Found by** a model that tested from outside. It is inputs-1.

**How it showed.** A dim picture froze behind a link that added noise of 14 levels, and 440 of 450 were shown as live.

**Cause.** The allowance for errors had a fixed limit, which is little in a dim picture.

**Fix.** Each comparison measures its own noise, and a change counts only if it stands out from that. [The decision](../noise-and-print.md) has the rule, what lost and the cost.

**What is left.** Noise that changes whole cells by over 20 levels, and spares a tenth of the picture, stands out as a road does. [Sparkles](walrus-6-sparkles.md) did that.

**Test.** `Evidence.HeavyNoiseOnADimFrozenSceneIsNoLife` was the expected failure. `Liveness.HeavyNoiseAheadOfAnEncoderIsNoLife`, `CoarseNoiseOrStripesOnAFrozenSceneAreNoLife` and `ARoadGoesByUnderHeavyNoise` are new.
