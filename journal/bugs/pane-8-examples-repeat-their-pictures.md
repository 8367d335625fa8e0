# The examples were taken for frozen cameras

**Found by** a model that tested from outside, as pane-8.

**How it showed.** After 4.3 s, `sender` and `row_sender` logged that the camera had frozen, and the receiver lost its view for a second.

**Cause.** Their pattern repeated exactly after 128 frames, and an old picture that comes again is now withheld.

**Fix.** The pattern grows a little brighter each 127 frames. The tester's case shows 298 of 300 frames, where it showed 266.

**Cost.** None.

**Test.** `test_an_examples_own_pictures_are_not_taken_for_a_frozen_cameras` failed before.
