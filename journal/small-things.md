# Small things stay in sight by a rule, and not by the step

**Decision.** The encoder checks every patch of a far motorcycle's size in the road's band, and mends those whose mean is too far off. The coarsest step can then be coarser.

**Status.** It stands. A patch is now mended [one level at a time](one-level-at-a-time.md).

## The problem

Until 0.7.0, a picture was true because its step was at most 114 and no large coefficient was dropped. [Choices by rate and distortion](own-format.md) drop a motorcycle of 4 by 7 pixels when it costs more bits than its error is worth.
Keeping it by a finer step everywhere gave back nearly all that the new format had gained.

These are the smallest frames of five clips, with painted road users, 3 grey levels of noise and a reference three frames old. Each run has about 1,700 sightings of motorcycles.

| design | coarsest step | town's bytes | forest's | motorcycles lost, all and worst clip |
| --- | ---: | ---: | ---: | --- |
| 0.7.0 | 114 | 5,016 | 11,112 | 0 |
| the new format alone | 114 | 2,248 | 6,311 | 5.3 and 11.9% |
| the same | 78 | 4,229 | 10,382 | 0.5 and 1.4% |
| a finer step for a macroblock with a square of 4 that is 18 levels off (36b140d6) | 114 | 2,401 | 6,353 | 3.5 and 8.7% |
| patches of 4 by 7, across macroblocks too, 12 levels off, and a finer step | 114 | 2,724 | 6,536 | 0.4 and 1.0% |
| the same, but the patch is first stressed | 114 | 2,421 | 6,472 | 0.1 and 0.3% |
| the same | 167 | 2,335 | 3,810 | 0.2 and 0.7% |
| **11 levels, six stresses, colour too, and finer halved tiles** | **131** | **2,357** | **3,967** | **0** |

To stress a patch is to move it 12 levels further from its prediction in the picture that the quantiser aims at. That buys the one or two levels that suit the patch, where a finer step buys the whole macroblock's texture.

Without paint, the smallest true frames of the fourteen clips have these bytes. Those of 0.7.0 are in brackets.

| reference's age | the median clip | town | forest |
| --- | ---: | ---: | ---: |
| 1 | 680 (1,380) | 1,240 (3,000) | 2,330 (4,440) |
| 3 | 1,030 (2,180) | 2,080 (4,550) | 3,700 (10,060) |
| 6 | 1,260 (2,690) | 2,890 (6,830) | 4,450 (10,380) |
| a key frame | 1,700 (3,750) | 6,630 (12,630) | 6,000 (10,800) |

## What it costs

The smallest frames are less sharp than 0.7.0's, which were twice as large: 31.8 dB in the band against 33.6. Road users that are fainter than the promise's 40 levels fade more often from them. At 20 levels, on the seven clips
that were not tuned on, 11% of cars and 15% of motorcycles faded, against 2.6 and 12%. In four packets, on the five clips above, it is 1.1 and 2.9% against 0.2 and 4.7%. So ask for the least size only where the channel needs it.

## What went wrong

- The first guard looked only within a macroblock. A motorcycle that an edge cuts in two then passes on both sides. Now a patch is checked by the last macroblock that it touches.
- Colour first had a quicker rule of its own, on squares within a macroblock, and a finer step as its only cure. It still lost 3% of far brake lights in key frames, and its frames were up to 23% larger than with the brightness's rule.
- Beyond a step of about 180 the guard costs more than the step saves, and frames grow. No tile of a 720p picture is guarded at such a step.
- The guard first covered the whole picture. Things outside the band are large, so it now covers the band and halved tiles.
- With halved tiles at 0.7 of the band's coarsest step, lane markings vanished from the near road, and 11% of obstacles faded against 0.7.0's 6%. At 0.45 it is 6%.
- Wrong guess: we blamed the loop filter. Cutting its strength to about a third at a step of 167 saved under a third of the losses.

One clip keeps only 99.1% of motorcycles on one seed. They fade in the same spell with 0.7.0, at the same rate, so the cause is not the codec. We did not find it.
