# The film left out short gaps, and their words

**Found by** a model that tested from outside. It is clients-12.

**How it showed.** The screen had five gaps, and the film none.

**Cause.** Only pictures were kept, and the film held each for 184 ms.

**Fix.** Each blank is kept as an entry with the words on the screen. Older files are read as before.

**Cost.** `sidelink seen` of 0.4.0 films such an entry as a picture that was not kept.

**Test.** `Seen.test_the_record_the_film_and_the_status_have_only_what_a_player_took`.
