# Three finds in cameras, positions and the queue that are left open

**Found by** a model that tested from outside, as lens-1, lens-3 and lens-4. No fix has been tried, and none has a test yet. The mends that brought the first two stay,
because the old bugs showed a frozen road or the wrong car, and these show nothing.

- **lens-1.** With bands of 5% from lamps that flicker at 100 Hz painted over a real clip, 0 of 150 pictures were shown, where 0.4.0 shows 149. At night a strobe left 58, and a
  wiper 119. `StillDetector::nears_older` takes any periodic light for a loop, because such a picture is nearer to an older one than to the last, however far the road has moved.
- **lens-4.** The three oldest streams began about 0.1 s apart, with falling names. They passed the warning to yield round, and a waiting stream had no place after 119 s.
  `Place::is_older` goes by name within `kSameAge` and by time beyond it, so it is not transitive. Release 0.4.0 does the same.

That model also saw, once, two ordinary streams wait over 60 s behind a fixed one of 8 Mbps.
