# A second camera took the port, or ended the first one's video

**Found by** a model that tested from outside, as connectors-11, and by another as cabin-12e.

**How it showed.** A second camera of another codec was shown in place of the first. One with the same SSRC ended the video.

**Cause.** The first camera seemed silent between key frames, and nothing looked at addresses.

**Fix.** Silence is measured from any packet of the first camera. Packets with its SSRC from another address are dropped meanwhile.

**Cost.** A camera that restarts on another port with the same SSRC loses up to 200 ms. A silent port is [J23](J23-strangers-at-the-port.md).

**Test.** The two `test_a_second_camera_*` of `test_untidy_cameras.py`.
