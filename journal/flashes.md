# A screen that does not flash

**Decision (stands).** The lost view has a relative luminance of 0.094, in a red that is not saturated. When the road would come back for the third time within 0.9 s,
it comes back at half its brightness, until the view has been steady for a second. Every pixel of such a road is within 0.1 of the lost view, so no change between the two is a flash by WCAG 2.3.1.

## The problem

In a burst, a display went from the road to full red nine times in 2.4 s. A view is lost 184 ms after its last frame, so one frame in six makes five flashes a second, over the whole screen. WCAG allows three.
Three things could not give way: the lost view is unmistakable, no stale road stays, and no timely frame is withheld.

## Options

| option | why it lost, or won |
| --- | --- |
| Hold the lost view for a third of a second | It withholds timely frames. |
| A lost view that is a blur of the last road | It is a stale road. It also needs that road, which the timers in `sidelink-play`, in GStreamer's gate and in a display of the library do not have when the car has died. |
| Keep the dark red (luminance 0.009), and dim the road to match | The road would keep 36% of its contrast, and WCAG 2.2 counts any change to a saturated red. |
| A mid-grey lost view (0.2), with the road squeezed around it | Luminance is steep there, so only 54 grey levels are within 0.1 of it. |
| **A lost view just under 0.1** | Everything from black to 0.19 is within reach, which is 103 of 219 levels. The road keeps half its contrast below level 222. Every timer can draw that view with no state. |

These were worked out, and only the last was built. The first build halved colour as it did brightness, and a field of pure yellow then had a luminance of 0.198 and flashed. Colour now keeps three eighths.

The first rule also counted returns within a whole second, and so dimmed the road for a reader that takes two pictures a second, which cannot flash. A test of such a reader failed, and 0.9 s is enough.

## Figures

Two real cars, a raw output of 1280 by 720, and a radio that was cut for 175 ms in each 230 or so, twenty times. The figure is the largest share of any third of the screen each way
whose pixels changed by 0.1, or to or from a saturated red, more than six times in a second. WCAG's limit is 0.25. The machine was shared.

| clip | 0.7.0 | now |
| --- | ---: | ---: |
| town | 1.00 | 0.12 |
| suburb | 1.00 | 0.11 |
| freeway by day | 1.00 | 0.11 |
| town by night | 1.00 | 0.11 |

What is left is the white lettering. Both builds lost the view four times in their worst second, so the dimming hides no loss.

The same meter gives 0.3 to 0.5 for the day clips with no loss at all. It counts each pixel by itself, so trees and road markings that stream past count, where an analyser asks for an area that changes together.
It is stricter than WCAG, and sidelink does nothing about a camera's own pictures.

## What it costs, and what is left

- A dimmed picture has half the contrast, on top of what a reduced frame has lost. The other choice at that moment is no picture.
- The notices are brighter at night than they were.
- Video that is passed through has [pale notices](#pale-notices) in its place.
- A program with its own decoder is told when to dim, by `sidelink_frame_must_dim()`.

## A dimmed picture at an RTP output

The check from outside once found only 99.49% of far cars kept in reduced frames at the RTP viewer, and the picture that it saved of that was a dimmed one. Such a picture is encoded again after its contrast has been halved, and the step had stayed the same. It now has half the step.

## Video that is passed through

It flashed 5.5 times a second on a player's pixels in 0.7.0, when only each sixth frame arrived and that was a key frame. Withholding those frames would break a promise, and not asking for key frames does not help, since a receiver asks by itself.
A player comes back from a lost view only at a key frame, and a decoder can begin there too. So from a key frame that must be dimmed until one that need not, the car decodes, dims and encodes again, with OpenH264 for H.264. A steady view costs nothing.

| 720p H.264 | the road came back, in 10 s | flashes in the worst second |
| --- | ---: | ---: |
| High profile, 4 Mbps, 0.7.0 | 29 times | 5.5 |
| the same, now | 17 | 2.5 |
| Baseline, 2 Mbps, now | 48 | 2.5 |

On a busy machine a key frame of 45 kB in CABAC took 20 to 29 ms to decode and 10 to 15 to encode, so in the second row no dimmed frame was in time. Those frames would have been shown undimmed, so the limit on flashes does cost frames there.

**This design (4cca2d10) was removed.** The check from outside failed with it: one viewer missed 7 frames that had arrived whole and in time, and put out 34 pictures that were not the sender's bytes. Another missed 26.
Promises 1 and 5 come before the limit on flashes. The rule that a corner's video is never shown without its banner stays.

## Pale notices

**Decision (stands).** At an RTP output of passed-through video, a notice that follows a road of under 350 ms is pale if the one before it was not. The road's bytes and their times are untouched.

A flash is a pair of opposing changes. Between a dark notice and a pale one, a point passes through the road without turning, so five returns a second make 2.5 flashes, whatever the road shows.

| option | why it lost, or won |
| --- | --- |
| Ask for at most three key frames a second | A camera sends them unasked. |
| Follow the key frame with a made-up H.264 frame whose weighted prediction halves it | H.264 cannot hide the key frame itself. |
| A notice as bright as the road's mean, or a mosaic of it | Sky and trees share a third of the screen, and a mosaic that is fine enough is a stale road. |
| Dark and white by turns | It needs no decoder and meets the letter of WCAG. At night it would put full white flashes where there were none. |
| **Dark and pale by turns, as pale as the brightest tenth of any third of the road** | A dark road gets no pale notice at all. |

These were worked out, and only the last was built. The key frame that ends a lost view is decoded after it has left, on a thread of its own, which has 184 ms. If it cannot be decoded here, pale is white.

The first build put the pale level 0.04 under the road's, and let a turn pass while the road was dark. Under a bridge on the freeway clip it flashed 3.5 and 4.5 times. The level is now 0.05 over, and the turn waits.
A model of the rule on seven clips gave at most 0.16 of a third of the screen (WCAG: 0.25), and holding the level for a second, or a rarer percentile, gained 0.04 at most. The first meter of `screens.py` counted every step of 0.1 at one pixel, and not only opposing ones, so it was replaced.

`bench/corners/screens.py --flashes CLIP` read a GStreamer player's pixels behind two real cars, with 720p H.264 of which only each sixth frame arrived, for 10 s. The figure is the flashes in the worst second, over a quarter of any third of the screen.
The road came back six times in that second. These are single runs on a shared machine.

| clip | before | now | frames that were late now |
| --- | ---: | ---: | ---: |
| freeway by day | 5.5 | 2.5 | 0 of 137 |
| suburb | 5.5 | 3 | 0 of 177 |
| forest | 5.5 | 3 | 0 of 185 |
| town by night | 4 | 3 | 0 of 182 |

The first build also gave 4 by night once, on a machine so loaded that two thirds of its frames were late. The checks from outside of the promises and of the pictures both pass.

The price is that dark parts of a bright road, which did not flash, now do so 2.5 times a second. A road that brightens while it is shown can pass the limit for a moment. That, red roads and `sidelink-play` are [measured apart](corner-at-0.8.0.md#flashes).

## Labels in other languages

Labels are translated as they are drawn, phrase by phrase, so the notes, the driver's record and the tests keep one language. The wording holds for a whole process, because notices are drawn in five places that share nothing else.
stb_truetype draws any TrueType font, and was already a dependency. It cannot join or reorder letters, so Arabic, Hebrew and the scripts of South and South-East Asia are refused by name. They would need HarfBuzz.
