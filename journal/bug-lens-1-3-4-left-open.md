# Three finds in cameras, positions and the queue that are left open

**Found by** a model that tested from outside, as lens-1, lens-3 and lens-4. No fix has been tried, and none has a test yet. The mends that brought the first two stay,
because the old bugs showed a frozen road or the wrong car, and these show nothing.

- **lens-1.** With bands of 5% from lamps that flicker at 100 Hz painted over a real clip, 0 of 150 pictures were shown, where 0.4.0 shows 149. At night a strobe left 58, and a
  wiper 119. `StillDetector::nears_older` takes any periodic light for a loop, because such a picture is nearer to an older one than to the last, however far the road has moved.
