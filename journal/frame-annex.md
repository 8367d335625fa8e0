# What a frame carries for an overlay

A viewer got pixels and a deadline, and so could not draw the leader's view where the leader hides the road.

## Where the bytes go

They are an annex in the frame's last piece, under the receivers' tags. So they are authenticated, repaired and lost with their frame.
The budget counts only video, so they earn nothing. A car sends them only if it has `[camera]` or gives bytes of its own.

The aim was bytes that 0.5.0 ignores, and **that was missed**. Its parser wants the pieces to end exactly at the frame's end, and has no
field that it skips. So the sender leaves the annex out while such a car watches or asks to, and the newer viewers lose it meanwhile.
These were rejected by reading, and not built:

- Bytes after the video would need a different hiding place in each codec, and a car's own codec has none that we know.
- Empty pieces whose coverage holds the bytes would cost about 50 bytes for every few.
- A datagram of its own would be ignored by 0.5.0, but is not repaired, and costs a turn on the air for each frame.
- The calibration could go once, in the welcome. That saves 80 bytes of a frame's 16,700, and adds state to both ends.

The capture time is not sent again: it is the deadline less 50 ms.

## Measured

A car of 0.5.0 joined such a stream three times, beside a new one. It showed 33 of 34, 36 of 37 and 33 of 34 frames, and without `[camera]`
30 of 31, 30 of 31 and 33 of 34. I blamed the annex for its 2 to 6 malformed datagrams, but it counts 2 to 5 without one.

One round of `bench/elements/ages.py --camera --pictures 120` gave medians of 4.14 to 4.28 ms through the library, and 4.47 to 4.88
through the elements. That is within the spread of [the rounds without](gstreamer-elements.md).

## The library's exports

Hidden visibility left the standard library's templates and `SidelinkDisplay`'s methods exported. A version script now names what is ours,
and `.ci/installed` checks it. For an archive that needs only glibc 2.35, which is not built, one symbol is in the way on x86-64:
Debian's libstdc++ wants `arc4random@GLIBC_2.36`. No other library that we load needs more than 2.35.
