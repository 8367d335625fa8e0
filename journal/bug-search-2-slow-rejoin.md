# A slow rejoin spoils a good clock bound

**Found by** a model, with the fault search, in seed 61000304.

**How it showed.** A viewer woke from a pause of 4.5 s, and showed frame 276. It withheld frame 277, which was whole after 12.6 ms. That breaks `direct_video_interrupted`.

**Cause.** It had heard no notice for 2 s, so it joined again, and that join took 46.4 ms on the shared channel. `Receiver::readmit` replaces the clock bound with the welcome's, and
the sender starts its own afresh. So every deadline was 46 ms early until a quick feedback had been answered.

**Wrong guess.** The seed had passed before the repair path was last changed, so we suspected those changes. But 0.4.0 fails 9 of 60 seeds of the test's scenario under today's checker, and
today's program fails 5.

**Fix.** None was tried. Both ends could keep the older bound while it is tighter. But a new join is also how a wrong bound is thrown away, and keeping a wrong one would show stale frames.

**Test.** `KnownBug.ASlowRejoinAfterAPauseSpoilsAGoodClockBound` is expected to fail. Without its pause, 30 seeds pass.
