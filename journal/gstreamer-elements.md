# GStreamer's elements, and pictures as cameras give them

A pipe into `y4mdec` made 61 of 301 frames late, a synchronised sink showed one a second, and RTP at both ends took 20 ms where the
library took 7. The elements were allowed 1 ms more than the library.

The timing that is described here has since been replaced by [gates at the screens](gates-at-the-screens.md).

## What was chosen

Only the chosen designs were built. The others were rejected by argument, and have no numbers.

- **The source is a plain element that pushes on the display's thread.** A `GstPushSrc` needs a hand-over to a second thread, after the clock
  has been read and after the car has been told that the picture was shown.
- **It reads a raw output, and runs no car.** It then outlives its car and can blank. A `sidelinksink` runs its config's outputs, so one
  pipeline can still do both.
- **It reports a least latency of 0.** With 50 ms, a video sink would add its own 15 and show every frame late. Buffers last 30 ms, so that
  with that sink's defaults (15 ms of delay, 5 of lateness) it drops them exactly at the deadline.
- **The lost view is drawn by the library,** which passes on the car's own picture with its reason. The player's reader of shared memory is gone.
  Its RTP half stays in Python, since the library has no RTP display.
- **The sink waits only for a timestamp in the future,** and never for the pipeline's latency.
- **NV12, YUYV and strides go through the cameras' `PictureFitter`.** The encoder needs unpadded I420, so that one pass is needed.

## Measured

`bench/elements/ages.py --pictures 150`, while others built on the machine:

| ms, in each round | median | 99th percentile |
| --- | --- | --- |
| I420 from library to library | 4.17, 4.32, 5.11 | 5.98, 7.18, 13.10 |
| I420 from element to element | 4.45, 4.48 | 10.27, 8.57 |
| NV12 from library to library | 4.50, 4.47 | 6.01, 8.67 |
| NV12 from element to element | 4.57, 4.90 | 8.29, 9.65 |
| YUY2 from library to library | 4.63, 4.75 | 7.38, 6.75 |
| YUY2 from element to element | 5.04, 4.78 | 7.40, 9.41 |
| I420 from element to synchronised | 15.04, 15.00 | 15.24, 15.14 |

## Wrong guesses

- I took a picture as shown unless the sink's QoS event called it late. Behind a filter that took 55 ms, 44 of 88 frames counted as shown
  while the screen got one a second: after a late event `videoconvert` drops the next buffer, and returns success. Now, once a sink has
  reported, its silence means not shown. It is 0 shown, and the screen says that the view is lost.
- That test first passed while its pipeline read the wrong path. It now waits for the car to name a slow player.
- `videotestsrc`'s bars are withheld as a frozen camera, in spite of their corner of snow. The tests use snow all over.
