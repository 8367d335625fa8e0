# A loop of over 32 pictures was taken for a recording, and shown as live

The detector that this describes was replaced: see [live only on evidence](../liveness.md).

**Found by** a model that read the mend of [dash-6](dash-6-occasional-old-buffer.md). Only the manual had said so. We call it loop-1.

**How it showed.** A camera that gave its last two seconds again and again was shown without a warning, while its car drove.

**Cause.** People loop clips on purpose, so more old pictures in a row than a driver has buffers were let through. A compressing camera's pictures were never checked for exact repeats.

**Fix.** The pictures cannot tell a clip from a fault, but the car's fixes can: nobody plays a recording to the traffic behind. Every picture that exactly equals an older one, compressed
or not, is withheld while the car moves. Otherwise a long loop of uncompressed pictures is shown under CAMERA MAY BE FROZEN. On real cars at 14 m/s, a loop of 60 through the library
gave no frame after it began.

**What lost.** Withholding such a loop at a standstill too would end every integrator's test with a looped clip, and the examples of 0.4.0. A warning on a compressed one
would mark the manual's own bench camera.

**Cost.** A compressing camera now also costs a hash of each picture, and about 7 MB. A test that loops a clip exactly, and gives its car moving fixes, has video only for the first round.

**What is left.** A long loop that is encoded anew repeats no picture exactly, and its packets are those of the manual's `ffmpeg -stream_loop` command. With a loop of 60 at 1 Mbps, real
cars showed 149 of 180 frames. Finding it needs a loose match with every picture of the last minutes, and a wiper or a dark road's dashes already match within three seconds
([lens-1](lens-1-flickering-light.md)). We did not build that. An exact loop is also still shown if it is passed through, or compressed while the car stands.

**Test.** `test_a_long_loop_of_uncompressed_pictures_is_warned_of_and_withheld_once_its_car_moves` and `test_a_camera_that_sends_its_last_two_seconds_again_is_withheld_once_its_car_moves`
both failed before. `KnownBug.ALoopOfOver32PicturesThatIsEncodedAnewPassesForLive` shows what is left.
