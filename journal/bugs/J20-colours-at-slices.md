# H.265 with several slices and SAO has slightly wrong colours

The choice made here was replaced: see [refused or marked](../camera-refusals.md).

**Found by** our own comparison of [decoders](../cameras.md), as J20. It is open.

**How it shows.** Colour differs from ffmpeg's by up to 15 levels in 1.5% of samples. Brightness is exact.

**Cause.** libde265's SAO filter looks a block's slice up by its colour coordinates, which are half the true ones, and its interface has no way round that. Its newest source, after release 1.1.3, has the same line
in `sao.cc`, so no upgrade mends it.

**What we tried.** ffmpeg gives the right colours, but misses lost slices. So we let libde265 prove each picture whole, and ffmpeg decode it again, which can begin only at the frame's end. With three slices at 720p, on
an overloaded machine, real cars then showed 8 and 2 of 300 frames, against 166 and 90 with libde265 alone. The status said that the pictures were too old. A quiet machine would lose fewer, but the second decode took
9 ms of each frame's 50 when we last timed it. Refusing such video would cost all of it, for a faint tint. We kept neither.

**What helps.** One slice a picture, or SAO off, gives exact colours.

**Test.** `KnownBug.H265WithSlicesAndSaoHasSlightlyWrongColours`.
