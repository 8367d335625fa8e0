# sidelink-play blanked late on a large screen

**Found by** a model that tested from outside. It is screens-19.

**How it showed.** At 2560 by 1440, roads stood for 201 to 242 ms.

**Cause.** The lost view was negotiated, converted and scaled only once it was due.

**Fix.** It is kept ready in the sink's own form, and given straight to the sink. A picture whose scaling might last past that moment waits until the screen is blank.

**Test.** `LargeScreen` in tests/programs/test_player_clock.py, on a clock of its own.

**Cost.** A screen that takes 30 ms to scale for says VIEW LOST for a moment in gaps of over 126 ms. Each change of the sink's form takes one more scaling.
