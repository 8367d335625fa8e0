# A frozen camera that printed a long line came back as live

The detector that this describes was replaced: see [live only on evidence](../liveness.md).

**Found by** a model that tested the mend of [glass-4](glass-4-raw-camera-with-a-counter.md) from outside, as link-8.

**How it showed.** The camera printed its time and its frame number on one line. The freeze was noticed, but the old road came back for 90 to 135 frames in 12 s.

**Cause.** Only a fixed box around the busiest cell was left out. That cell changed from picture to picture, and the box did not cover the line. Small digits
also changed their cells by under the 24 levels that counted as a turn, so that no print was found at all.

**Fix.** Turns of 12 levels are counted too. The line is the rows around the busiest that make about as many, up to nine. If it turns more often than a wiper can, its whole width is left out. Otherwise only the box is, as before.

**What lost.** Leaving out only the cells of the line that turn often took a wiper for print, and 15% of the pictures of
unlit roads behind one were withheld, against 8%. Counting faint turns for the box too cost more pictures under a wiper or a strobe.

**Cost.** Light passes for print more often. In the cases of [lens-1](lens-1-flickering-light.md), 2.6% of healthy pictures under lamps that flicker are withheld, against none.
We chose the 12 levels with those cases in view.

**What is left.** This rule hid the traffic beside a flickering lamp, and [another has taken its place](pane-1-one-lamp-hid-the-traffic.md).

**Test.** `StillDetector.ALongOrATallLineOfPrintHidesNoFreeze` failed before.
