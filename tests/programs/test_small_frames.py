"""Stock players follow our encoder down to small frames in a burst, and back."""

import random
import re
import shlex
import subprocess
import threading

from fleet import FleetTest, free_port, until
from lossy_radio import lossy_radio

FULL_WIDTH = 640
LOST_VIEW_WIDTH = 256
# Each prints the size of every picture that it decodes, or every change of size.
FFMPEG = (
    "ffmpeg -nostdin -nostats -protocol_whitelist file,udp,rtp -analyzeduration 0 -probesize 32 -threads 1"
    " -i ahead.sdp -vf showinfo -f null -"
)
GSTREAMER = "gst-launch-1.0 -v filesrc location=ahead.sdp ! sdpdemux latency=0 ! decodebin ! fakesink"
WIDTH = re.compile(r" s:(\d+)x\d+ |GstFakeSink.*video/x-raw.*width=\(int\)(\d+)")


class SmallFrames(FleetTest):
    def expect_player_to_follow(self, command: str) -> None:
        self.found_city(cars=2)
        self.start_relays()
        output = f'watch = 1\nrtp = "127.0.0.1:{free_port()}"\nsdp = "ahead.sdp"\ncodec = "vp8"'
        self.loopback_car(2, f'[[outputs]]\nname = "ahead"\n{output}').start()
        burst = threading.Event()
        dice = random.Random(1)
        self.direct[2] = lossy_radio(self, self.direct[2], lambda _: burst.is_set() and dice.random() < 0.5)
        road = f'source = "road"\nwidth = {FULL_WIDTH}\nheight = 360\nautostart = true'
        self.loopback_car(1, f"[video]\n{road}").start()

        log = self.folder / "player.log"
        with log.open("w") as out:
            player = subprocess.Popen(shlex.split(command), cwd=self.folder, stdout=out, stderr=out)
        self.addCleanup(player.wait)
        self.addCleanup(player.kill)

        def widths() -> list[int]:
            return [int(one or other) for one, other in WIDTH.findall(log.read_text())]

        until("the player shows the road", lambda: FULL_WIDTH in widths())
        burst.set()
        until("it shows small frames", lambda: set(widths()) - {FULL_WIDTH, LOST_VIEW_WIDTH})
        burst.clear()
        until("it shows full ones again", lambda: widths()[-1] == FULL_WIDTH)

    def test_ffmpeg(self) -> None:
        self.expect_player_to_follow(FFMPEG)

    def test_gstreamer(self) -> None:
        self.expect_player_to_follow(GSTREAMER)
