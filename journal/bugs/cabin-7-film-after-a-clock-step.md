# After the clock had been ahead, the film began with a false VIEW LOST

**Found by** a model that tested from outside. It is cabin-7.

**How it showed.** 3 s of road gave a film of 6 s.

**Cause.** The first picture dated after the span filled the film to its end.

**Fix.** Such a picture only says how far the film may go.

**Cost.** None.

**Test.** `Seen.test_a_picture_from_when_the_clock_was_ahead_adds_nothing_to_the_film`.
