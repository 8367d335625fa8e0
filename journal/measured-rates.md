# A stream's rate and share are held by measured bytes

**Decision.** Every tile passes one gate after the encoder, which holds each second to 110% of the rate. On a shared channel the car measures its frames' time on the air, and the encoder
skips pictures to stay within 110% of its share. A source that does not skip claims what it takes.

**Status.** It stands. It replaces the rules for skipping of reed-4, fern-2 and quill-6, and the last word on claims in [graded-pictures.md](graded-pictures.md).

**Problem.** Three rules chose from estimates whether a picture would fit. Grain that the estimate missed took a second to 167% (quill-6), and a slow camera to 113% (reed-4).
Each stream claimed four packets a frame, so three hard scenes took 35% of the air where 28% was allowed (pictures-9).

**The gate.** What is left of the second is the frame's ceiling. The frame aims at no more than 70% of it, so some always remains for a camera that suddenly speeds up. That squeezes a frame,
where the old rule had to choose between a lost view and too many bytes.

Tiles leave as they are made, and holding them all would cost every frame its time of encoding. So a tile leaves only while the frame has had no more than its part of the ceiling. A frame that is
too large all over is then dropped before any of it has left. One that is hard only in its last tiles is left unfinished, and the next is held whole. We had rejected unfinished frames, believing that
the records and the checker would have to change. Only the lab's camera did.

One rule of pace remains, since the ceiling alone would gather a thin stream's gaps at the end of each second and so end it. After two frames in a row that were too large at the softest grade,
pictures are skipped until the measured debt is paid. We first began after one. That took a single key frame for a thin stream, and failed the test of a still scene's colour, at 1.61 against 1.5.

**The share.** A larger claim alone cannot mend pictures-9. A stream learns that its scene does not fit only once it has been narrowed, when the others already have their places, and they keep
those for 35 s. It also shuts one driver out, which missed 10.7% of frames against 2.0% in the earlier trial. Skipping serves them all, at about 22 pictures a second for frames of six packets.
The three real cars of pictures-9 now take 26.5% of the air.

A skipped picture still counts toward the stream's period. Otherwise the period would grow, the claim would fall, and another stream would be let in. A skipped picture is never due, so
the share of missed frames does not show this cost.

**Measured in `sim`,** with the [refusal of old cars](old-cars.md) and against 0.5.0.

| run | missed with 0.5.0 | missed now |
| --- | ---: | ---: |
| `busy-street.toml`, 16 seeds of 30 s; the difference has a standard error of 0.04 | 9.90% | 9.93% |
| the drawn road through our encoder, one seed of 10 s | 123 of 1,800 | 123 of 1,800 |
| spells of heavy grain in the lowest rows at 0.6 Mbps, the worst case for the gate, likewise | 51 of 1,182 | 78 of 1,164 |
