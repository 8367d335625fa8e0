# One stuck buffer put an old road in every fourth picture

**Found by** a model that tested the first fixes from outside, as glass-5.

**How it showed.** 42 pictures up to 6 s old were shown in 6 s.

**Cause.** An exact repeat was withheld only if nothing had been new for 200 ms.

**Fix.** A repeat of any picture but the last is withheld at once, and is kept in the memory.

**What lost, and wrong guesses.** At first the stuck picture left the memory after 32 new ones, and was shown again.

**Cost.** The very first repeat is still sent, since pictures are compared after sending until one has repeated.

**Test.** `RepeatDetector.OneStuckBufferIsNeverForgotten`.
