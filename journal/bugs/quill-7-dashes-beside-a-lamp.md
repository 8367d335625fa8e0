# Beside a flickering lamp, dashes were taken for print again

**Found by** a model that tested from outside, as quill-7. Release 0.4.0 does not have it.

**How it showed.** With two flickering tail lamps, or a clock with milliseconds, a drawn, unlit road lost 44 to 60% of its frames.

**Cause.** A stack's height was measured only among runs that turned half as often as the busiest. A lamp turns four times as often as a dash, so the track had no height.

**Fix.** It is [that of quill-1](quill-1-print-and-dashes.md), which deleted that measure. The tester's script shows all 420 frames.

**Test.** `StillDetector.NorAreDashesBesideALampThatFlickers` failed before.
