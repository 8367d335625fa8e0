# The film of a quick camera ran slow

**Found by** a model that tested from outside. It is maple-16.

**How it showed.** At 120 frames a second, 10 s lasted 12.15 s.

**Cause.** A picture before the film's next tick was taken for a clock that had been set back.

**Fix.** Only one before the last picture is.

**Test.** `Seen.test_a_quick_cameras_film_runs_in_real_time`.

**Cost.** None.
