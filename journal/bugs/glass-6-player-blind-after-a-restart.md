# After a quick restart of the car, sidelink-play showed no video for minutes

**Found by** a model that tested the fix of [clients-2](clients-2-player-shows-damage.md) from outside. It is glass-6, and that fix caused it.

**How it showed.** After SIGTERM and a start within 3 s, the screen said VIEW LOST while the car sent video.

**Cause.** An RTP output's last picture was stamped 184 ms ahead. The player took it for the frame that came earliest, so all later ones seemed old.
Our tests had only killed the car, which sends no last picture.

**Fix.** That picture bears its true time. The player believes an earlier bound only from two frames in a row.

**What lost.** Opening the source again after 3 s of old frames would also end it, but would then take a standing lag for fresh.

**Cost.** None.

**Test.** `PlayerFaults.test_video_resumes_after_a_quick_restart`.
