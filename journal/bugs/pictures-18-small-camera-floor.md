# A small camera fell below the floor at night

**Found by** a model that tested from outside, as pictures-18.

**How it showed.** It sent 1.2 Mbps against a floor of 1.6, and got no repairs.

**Cause.** The floor came from the config's size.

**Fix.** A smaller picture lowers the floor, with the usual warning.

**Cost.** A camera that shrinks in mid-stream ends that stream, and a new one begins.

**Test.** `test_a_camera_that_is_smaller_than_the_config_allows_gets_the_floor_of_its_size`.
