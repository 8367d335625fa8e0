# An old buffer that came only now and then was shown every time

**Found by** a model that tested from outside, as dash-6.

**How it showed.** One picture in 40 was 270 ms old. All 12 were shown, and the car said nothing.

**Cause.** Pictures were compared after they were sent, unless one of the last 32 had been a repeat.

**Fix.** Every picture is judged as soon as it is whole. One that comes row by row is partly sent by then, so it is left unfinished, and is never shown. A compressing
camera had the same fault. While the car moves, its picture is withheld if it jumps back to an older one. The tester's case now shows none.

**Cost.** Each frame leaves about 0.6 ms later at 720p, on a busy machine. Receivers take an unfinished frame for a loss. An old buffer that is passed through is still shown, since it is
decoded only after it has left. So is a compressed one while the car stands, which looks like a flashing light, and any from over 32 new pictures ago.

**Test.** `CInterface.AnOldBufferIsNotShownEvenTheFirstTime` failed before. `StillDetector.AStuckBufferIsSeenThroughItsEncodersNoise` covers the detector for compressed
pictures, but no test gives one such buffer to a real car. `KnownBug.ABufferFromLongAgoPassesForNew` shows a part of what is left.
