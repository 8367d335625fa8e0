# waylandsink kept its road

**Found by** a model that tested from outside. It is osprey-1.

**How it showed.** After a pause or a stop of the source, the road stood in about half of the trials. Our gates had caused the first.

**Cause.** That sink drops a picture that comes before the compositor's refresh, and says that all is well. The gate drew its one lost view at once.

**Fix.** A notice follows a road by at least 50 ms.

**Test.** `test_a_screen_that_drops_what_comes_too_soon_is_blanked_all_the_same`. With the real sink, a road stood in 0 of 24 trials.

**Cost.** A pause or a switch of views takes up to 50 ms more, and may cost the next picture.
