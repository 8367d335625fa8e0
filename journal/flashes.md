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
- Video that an RTP output passes through cannot be dimmed. Not asking for a key frame would not help, since a receiver asks for one itself after a loss. It is a known issue.
- A program with its own decoder is told when to dim, by `sidelink_frame_must_dim()`.
