# An old buffer that came only now and then was shown every time

The detector that this describes was replaced: see [live only on evidence](../liveness.md).

**Found by** a model that tested from outside, as dash-6.

**How it showed.** One picture in 40 was 270 ms old. All 12 were shown, and the car said nothing.

**Cause.** Pictures were compared after they were sent, unless one of the last 32 had been a repeat.

**Fix.** Every picture is judged as soon as it is whole. One that comes row by row is partly sent by then, so it is left unfinished, and is never shown. A compressing
camera had the same fault. While the car moves, its picture is withheld if it jumps back to an older one. The tester's case now shows none.

**Cost.** Each frame leaves about 0.6 ms later at 720p, on a busy machine. Receivers take an unfinished frame for a loss. An old buffer that is passed through is still shown, since it is
decoded only after it has left. So is a compressed one while the car stands, which looks like a flashing light, and a compressed one from over 32 new pictures ago.

**Test.** `CInterface.AnOldBufferIsNotShownEvenTheFirstTime` failed before. `StillDetector.AStuckBufferIsSeenThroughItsEncodersNoise` covers the detector for compressed
pictures, but no test gives one such buffer to a real car. `KnownBug.ACompressedBufferFromLongAgoPassesForNew` shows a part of what is left.

## An uncompressed buffer from long ago

Only 32 hashes were kept. Now 131,072 are, which is over an hour's and takes about 7 MB. `RepeatDetector.ABufferFromLongAgoIsOld` failed before.

A clip that someone plays again and again would then be withheld for good. No driver has more than 32 buffers, so a longer run of old pictures is shown [unless the car moves](loop-1-long-loop-shown-as-live.md), and such a clip
loses 32 pictures once. The mock camera's noise repeated after 4,096 frames, and now has more bits.

Pictures that are encoded anew have no exact hash, and each comparison costs time and may match a healthy road, so their memory stays at 32. Of single buffers that were 8 pictures old,
about a third are missed there, as before.

## On real cars

The car drove at 14 m/s, and each 40th picture of a real highway was an old one. A mark in its margin showed how often it reached the screen.

| camera | age, in pictures | old ones shown |
| --- | ---: | ---: |
| uncompressed, through the library | 8 | 0 of 5 |
| H.264 at 2 Mbps | 8 | 0 of 5 |
| MJPEG | 65 | 0 of 5 |
| H.264 at 2 Mbps | 65 | 5 of 5 |

The third row is new: an old JPEG buffer decodes to the same pixels, so it is now found by its hash, however old, while the car moves. Before that, all 5 were shown.

**Why the rest stays.** A frame that is passed through has left before it can be decoded, and waiting would add a decode to the age of every frame. While the car stands, a scene that returns to an
earlier state, as under a flashing light, gives the pictures of a stuck buffer once an encoder has removed their noise.
