"""An RTSP camera as a car's source, against GStreamer's RTSP server."""

import itertools
import subprocess
import sys
from pathlib import Path

from fleet import FleetTest, Member, free_port, until, watching
from raw_pipe import pictures_of, start_player

PASSWORD = "open-sesame"


class Rtsp(FleetTest):
    def setUp(self) -> None:
        super().setUp()
        self.found_city(cars=2)
        self.port = free_port()

    def start_camera(self) -> subprocess.Popen[bytes]:
        command = [sys.executable, str(Path(__file__).with_name("rtsp_camera.py")), str(self.port)]
        camera = self.enterContext(subprocess.Popen([*command, "car", PASSWORD], stdout=subprocess.PIPE))
        self.addCleanup(camera.kill)
        assert camera.stdout
        self.assertEqual(camera.stdout.readline(), b"ready\n")
        return camera

    def sender(self, password: str) -> Member:
        source = f"rtsp://car:{password}@127.0.0.1:{self.port}/main"
        video = f'[video]\nsource = "{source}"\nbitrate_mbps = 0.5\nautostart = true\ncapture_delay_ms = 0'
        return self.loopback_car(1, video)

    def test_pictures_arrive_and_come_back_after_the_camera_restarts(self) -> None:
        camera = self.start_camera()
        sender = self.sender(PASSWORD).start()
        receiver = self.loopback_car(2, watching(1) + 'raw = "view.y4m"\nwidth = 320\nheight = 180').start()
        until("the camera's first report has come", lambda: receiver.metric("frames_received_total") > 0)
        pictures = set(itertools.islice(pictures_of(self.folder / "view.y4m"), 90))
        self.assertGreater(len(pictures), 10, "the ball moves")

        camera.kill()

        # A ball on black is no evidence of life, so the car may still be saying that.
        def new_trouble() -> str:
            text = sender.api("GET", "status")["streaming"]["trouble"] or ""
            return "" if "marked as unverified" in text else text

        trouble = until("the car says why", new_trouble)
        self.assertIn(f"rtsp://127.0.0.1:{self.port}/main", trouble)
        until("the view is lost", lambda: receiver.api("GET", "status")["watching"][0]["view_lost"])
        self.start_camera()
        start_player(self, self.folder / "view.y4m")
        receiver.await_more("frames_shown_total", 10)
        self.assertEqual(sender.stop(), 0)
        self.assertNotIn(PASSWORD, trouble + sender.log.read_text())

    def test_a_wrong_password_is_reported_and_not_repeated(self) -> None:
        self.start_camera()
        sender = self.sender("mistaken").start()
        until("it waits", lambda: "is not asked again" in sender.log.read_text())
        said = sender.log.read_text() + sender.call("GET", "/v1/status")[1]
        self.assertIn("401", said)
        self.assertNotIn("mistaken", said)
