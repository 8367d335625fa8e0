"""What a car knows of its camera's lag, and the cameras that the manual suggests."""

import re
import subprocess
from pathlib import Path
from typing import Any

from fleet import FleetTest, Member, free_port, until, watching
from scripted_camera import Camera, shoot

MANUAL = Path(__file__).parents[2] / "docs/video.md"


class CameraClocks(FleetTest):
    def setUp(self) -> None:
        super().setUp()
        self.found_city(cars=2)
        self.receiver = self.loopback_car(2, watching(1)).start()
        self.port = free_port()

    def start_sender(self, keys: str) -> Member:
        video = f'[video]\nautostart = true\ncapture_delay_ms = 0\nrtp = "127.0.0.1:{self.port}"\n'
        return self.loopback_car(1, video + keys).start()

    def view(self) -> Any:
        return self.receiver.api("GET", "status")["watching"][0]

    def test_a_lag_is_not_forgotten_when_streaming_is_started_again(self) -> None:
        camera = Camera(shoot())
        self.addCleanup(camera.close)
        camera.report_to = len
        camera.send_to(self.port)
        for reencode in ("true", "false"):
            camera.behind_s = 0
            sender = self.start_sender(f"require_reports = false\nreencode = {reencode}")
            self.receiver.await_more("frames_shown_total", 10)
            camera.behind_s = 0.5

            def knows_the_lag(car: Member = sender) -> bool:
                trouble = car.api("GET", "status")["streaming"]["trouble"] or ""
                return bool(re.search(r"already [45]\d\d ms old", trouble))

            until("the lag is noticed", knows_the_lag)
            sender.api("DELETE", "streaming")
            shown = self.receiver.metric("frames_shown_total")
            sender.api("PUT", "streaming")
            until("it is still known", knows_the_lag)
            self.assertEqual(self.receiver.metric("frames_shown_total"), shown)
            sender.stop()

    def test_reports_that_understate_hide_no_lag_from_a_car_that_has_restarted(self) -> None:
        camera = Camera(shoot())
        self.addCleanup(camera.close)
        camera.understated_s = 0.045
        camera.send_to(self.port)
        for reencode in ("true", "false"):
            camera.behind_s = 0
            sender = self.start_sender(f"reencode = {reencode}")
            until("it is kept", lambda: any(self.folder.rglob("camera-reports")))
            sender.stop()
            camera.behind_s = 0.5
            sender.start()

            def lag_ms(car: Member = sender) -> int:
                found = re.search(r"one for (\d+) ms", car.api("GET", "status")["streaming"]["trouble"] or "")
                return int(found[1]) if found else 0

            # The reports alone would say 455 ms.
            until("the lag is known", lambda: lag_ms() >= 475)
            sender.stop()
            next(self.folder.rglob("camera-reports")).unlink()

    def test_the_manuals_cameras_give_live_video_that_is_passed_through(self) -> None:
        section = MANUAL.read_text().partition("### RTP in")[2]
        commands = re.findall(r"```sh\n(.*?)```", section, re.S)[0].strip().split("\n\n")
        self.assertEqual(len(commands), 2)
        clip = "ffmpeg -v error -f lavfi -i life=s=64x36:r=30:seed=1:rule=B2/S,scale=256:144"
        subprocess.run(f"{clip} -t 20 -preset ultrafast clip.mp4".split(), cwd=self.folder, check=True)
        self.start_sender("reencode = false")
        for command in commands:
            # Small pictures, and ports of this test's own.
            for old, new in {"1280,height=720": "256,height=144", "=4000": "=400", "4M": "400k",
                             ":5004": ":5004?rtcpport=5004", "5005": "5004", "5004": self.port,
                             "port=5007": "port=0"}.items():
                command = command.replace(old, str(new))
            with subprocess.Popen("exec " + command, shell=True, cwd=self.folder, stdin=subprocess.DEVNULL,
                                  stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as camera:
                try:
                    self.receiver.await_more("frames_shown_total", 30)
                    until("it is live", lambda: (self.view()["covers"] or {}).get("unverified") is False)
                finally:
                    camera.kill()
            until("the view is lost", lambda: self.view()["view_lost"])
