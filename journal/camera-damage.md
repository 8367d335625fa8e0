# Damage inside a camera, untidy cameras, and time on the way in

## Frames that a camera drops after encoding

They leave no gap in RTP's numbers, and we had left it to the decoders to notice. Mock cameras showed three ways past them:

| what was dropped | why it passed | now |
| --- | --- | --- |
| one frame, in a form that the `ffmpeg` command decodes | ffmpeg makes up a missing reference, and does not fail | we check `frame_num` ourselves for every profile, in the class that pass-through uses too |
| 16 frames | `frame_num` repeats after 16 | an unusual gap in the timestamps with room for a whole cycle waits for a key frame |
| a key frame, just where the count wraps | the next frame has the number 1 either way | so does a gap before a frame whose count is no greater than the gap |

Waiting for a key frame after every gap would be simpler, but sensors skip frames before encoding too, and then nothing is damaged. With this rule a single
skipped frame costs a wait one time in 16. MPEG-4 has no count, so there it costs one always. For H.265 we first counted pictures since the key frame. A test
showed libde265 accepting a repeated order count, so the slice header is now read.

ffmpeg also makes up missing parts of an H.265 picture. So libde265 now decodes every form, 10 and 12 bits and 4:2:2 included, and a build without it refuses H.265.

We cut one frame's slice short, by 2 to 20 bytes and by up to 90%, in 40 trials for each form:

| decoder | cuts that passed unnoticed |
| --- | --- |
| OpenH264 | 0 of 40 |
| libde265, 8 and 10 bits | 0 of 80 |
| ffmpeg, H.264 4:2:2 and interlaced | 8 of 80, all of 10 bytes or fewer |

No `err_detect` flag changed that last row. Refusing those forms would also refuse intra refresh, for damage to the last blocks of the bottom row, so the
manual states it instead. H.264 in separate fields is refused, since we have no encoder that makes it and so could not test its damage.

Pass-through used to hold a frame that it could not read until the next began, and compare its slices with the last frame's. That cost 33 ms and could not see a cut slice.
It is deleted, and those forms are refused with the advice to set `reencode`.

JPEG over 2040 wide was read at a wrapped width. libjpeg warned of the data left over, and we took that for padding whenever its last byte was zero. Padding
must now be zeros throughout.

## Whose packets are the video

The first SSRC used to win, so sound that came first hid the video for good. Filtering by the SDP's payload type alone would fail on cameras that state the
wrong one, and where there is no SDP. A source now keeps its place once it has given a whole picture. Until then it yields to one that begins a key frame. That test
must be strict, because Opus packets often begin with the byte of a STAP-A or an FU-A.

## Passing H.264 through as it comes

[pass-through.md](pass-through.md) rejected sending before the proof, because receivers would ask for the last packet, and a failed frame would have to be
withdrawn. Frames in pieces have solved both. Only the last piece waits for the proof, and the rest is on the air meanwhile.

Median milliseconds from the camera's first packet to the player's last, between two cars on a 24 Mbps link, at 720p and 4 Mbps. Each figure is one run of 200
frames, taken alternately on a machine with a load of 25 on 32 cores:

| the camera | whole frames (8df593e) | in pieces (9cded36) |
| --- | --- | --- |
| CAVLC, a frame's packets all at once | 5.7, 5.6 | 5.7, 5.4 |
| CAVLC, packets 0.3 ms apart | 8.0, 8.3 | 5.7, 6.3 |
| CABAC, all at once | 8.6, 8.5 | 5.3, 5.4 |
| CABAC, packets 0.3 ms apart | 11.8, 11.7 | 8.2, 8.0 |

## Conversions

Median processor milliseconds to make a 720p picture for the encoder, over 200 calls with warm caches, the better of two runs:

| from | 8df593e | now | how |
| --- | --- | --- | --- |
| 720p YUYV | 0.18 | 0.05 | one pass, in place of three splits and three copies |
| 720p at full range | 0.07 | 0.04 | the range is limited during the copy |
| 1080p I420, as any decoder gives it | 1.28 | 0.27 | a scaler for exactly two thirds, made of libyuv's vector calls |
| 1080p YUYV | 1.62 | 0.71 | the same |
| 1440p JPEG | 6.5 | 4.0 | libjpeg decodes it at half size |
| 720p in BT.709 | not converted | 0.17 | |

We had expected the copies to matter. A plain copy takes 0.03 ms, so it stays; the time was in libyuv's general scaler.
