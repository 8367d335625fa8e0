# Behind videorate, late roads were drawn and thirty a second were counted

**Found by** a model that tested from outside. It is screens-9.

**How it showed.** The screen drew 5 late roads in 5 s, and the car counted 150.

**Cause.** A push counted as shown unless the sink reported that very timestamp as late, and `videorate` changes timestamps.

**Fix.** The [gate](../gates-at-the-screens.md) lets in only the picture that is being pushed, and only its word counts a frame as shown. Anything
else is dropped, with an error that names the screen.

**Test.** `test_a_screen_whose_pictures_could_wait_gets_no_road_and_counts_none` in tests/programs/test_pipelines.py.

**Cost.** A screen behind a `queue`, `videorate`, `compositor`, `input-selector` or `intervideosink` gets no road. A pipeline that only records counts
no frame as shown.
