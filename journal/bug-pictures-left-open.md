# What is left open in pictures, and why

These were all known from the limits of 0.4.0, except cabin-12c, which a model found that tested from outside. Each has an expected failure, which the
README names.

**J14, a camera whose delay is not declared.** The delay lies before the first thing that we see, so a camera of 10 ms and one of 39 ms give the same
bytes at the same times. Only a default of 40 ms, the most that a camera may have, is safe for both. We tried it on real cars with H.264 at 720p, on a
busy machine: 142 of 150 frames were shown at 20 ms, 24 at 33 ms, and none at 40 ms. So a safe default, like a refusal, ends the video of every config
of 0.4.0 that leaves the key out. We kept those working.

**J7, a slewed peer of 0.3.0.** A receiver of 0.3.0 decides with its own code, which only an upgrade mends. A sender whose clock gains a millisecond
gives the same stamps and arrivals as one whose frames are a millisecond quicker to leave, until the next round trip. Allowing for any slew takes 20
ms of every deadline ([slewed clocks](slewed-clocks.md)), from all senders of 0.3.0 and at all times. We did not build that. In the expected failure a
frame is 1 ms late.

**J18, noisy fixes.** With 2 m of noise, any run of fixes from the next lane can also come from ours, so every rule that ever shows a car is sometimes
wrong. A stricter one only trades that for blanks. In seeds 1 to 200 of the made-up drives about 100 runs failed, and none with exact fixes. Of eight
that we read, five showed no car where they should have, two dropped one up to 0.4 s late, and one took a car further on in our lane. That last kind
has since been [mended](bug-J18-reckoned-past-us.md).

**K4, a source that hangs at a standstill.** [Its fixes are those of a car that stands](bug-K4-reversing-and-shunting.md). Through gpsd they have
dates, and a date that repeats is dropped, so that position expires. The API and the library give no date to go by, and [a rule by their speeds lost](bug-K4-hung-at-a-standstill.md).

**cabin-12c, H.265 with intra refresh.** x265 marks no point from which such a stream is right, and it never is. Joined at frame 5 by ffmpeg, a
quarter of the samples were wrong by over 8 levels at frame 20, 1% at frame 40, and some by 13 levels still at frame 119. So showing it would show
damaged pictures.

**J20, H.265 with slices and SAO.** libde265 looks a block's slice up by its colour coordinates, which are half the true ones, and its interface has
no way round that. ffmpeg gives the right colours, but misses lost slices, so both would have to decode. It took 9 ms a frame at 720p on a busy
machine, which could begin only at the frame's end. We did not build that.
