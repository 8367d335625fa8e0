# Gates at GStreamer's screens

[`sidelinksrc`](gstreamer-elements.md) left the last check of a deadline to its sink, whose timing it guessed, and pushed VIEW LOST on the thread that pushed
roads. A model that tested from outside found eight ordinary pipelines in which a road was late or frozen (screens-1, 2 and 5 to 10).

## What was chosen

Before each picture, the source walks to its sinks and wraps each one's chain function. That gate turns off the sink's waiting, reads the clock, and says whether
the sink drew. It admits only the picture that the calling thread is pushing, so no list of safe filters is needed. It holds the sink's state lock while the sink
draws, so a pause cannot catch a road inside. Its timer has its own thread, and gives a lost view, made beforehand in the sink's format, straight to the sink.

In the case of screens-1, the median age went from 66.7 ms to 4.4 ms. In that of screens-7, a road stood for 0.19 s in place of 3.7 s.

## What lost

These were rejected by argument, and have no numbers.

- **Following the latency event** is a better guess, but the sink still waits after its last check.
- **A sink of our own** would break the manual's pipeline.
- **Refusing every `tee`** ends recording, and a `valve` or a slow filter would still freeze the screen.
- **A pad probe** does not learn what the sink did, and cannot hold off a pause while it draws.
- **Allowing a `queue` before a gate.** The source would have to wait for the gate's word, and to know pictures by a meta that elements may drop.

## Wrong guesses

- The first seeded test expected the other screens of a refused pipeline to resume after a restart. The pipeline stayed paused after the error, with every screen blank.
- It also stopped the source just after a seek, and found it playing again. It now lets the seek finish first.

## What it does not cover

A sink that can block, such as `appsink` or `fdsink`, needs a pause to wake it, so its state lock is not held, and what it keeps inside is its program's to check.
A sink in neither ordinary nor [GL memory](bugs/osprey-8-gl-screens.md) gets the lost view at the last pad that takes ordinary memory. No real panel was tried.
