"""One part of a car hangs. The rest goes on, the status names the cause, and SIGTERM ends it in time."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fleet import GENERATED, PATIENCE_S, SIDELINK, FleetTest, Member, free_port, until, watching
from scripted_camera import Camera, shoot

STOP_S = 3.0  # the manual's
SLACK_S = 1.5  # for a busy machine. Each of these hangs lasts for good, or 5 s at least
ROAD = '[video]\nsource = "road"\nwidth = 320\nheight = 180\nbitrate_mbps = 1\n'


def kill(process_handle: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        signal.pidfd_send_signal(process_handle, signal.SIGKILL)


class Hangs(FleetTest):
    def start(self, video: str = "", keys: str = "") -> Member:
        """Car 2 has the fault, and watches car 1 throughout."""
        self.found_city(2)
        self.start_relays()
        self.loopback_car(1, GENERATED + "bitrate_mbps = 1").start()
        self.car = self.loopback_car(2, video + watching(1), keys)
        self.car.let_hang(self.folder)
        self.car.start()
        until("it has a relay", lambda: self.car.api("GET", "status")["relay"] is not None)
        return self.car

    def promptly(self, method: str, path: str, body: str = "") -> int:
        began = time.monotonic()
        code = self.car.call(method, path, body)[0]
        self.assertLess(time.monotonic() - began, 1 + SLACK_S, f"{method} {path}")
        return code

    def expect_to_go_on_and_stop(self, cause: str) -> None:
        until(f"the status says {cause}", lambda: cause in self.car.call("GET", "/v1/status")[1])
        self.assertEqual(self.promptly("GET", "/health"), 200)
        self.assertEqual(self.promptly("PUT", "/v1/position", '{"latitude":1,"longitude":1}'), 200)
        self.car.await_more("frames_shown_total", 10)
        spent = self.car.metric("cellular_bytes_total")
        began = time.monotonic()
        self.assertEqual(self.car.stop(), 0)
        self.assertLess(time.monotonic() - began, STOP_S + SLACK_S)
        self.assertNotIn("no relay acknowledged", self.car.log.read_text())
        self.assertGreaterEqual(self.billed("--car", "2"), spent)

    def test_a_camera(self) -> None:
        camera = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.start(f'[video]\nsource = "rtsp://127.0.0.1:{camera.getsockname()[1]}/"\ncapture_delay_ms = 5\n')
        with ThreadPoolExecutor(8) as pool:
            codes = list(pool.map(lambda _: self.promptly("PUT", "/v1/streaming"), range(8)))
        self.assertEqual(codes, [200] * 8)
        self.assertEqual(self.promptly("DELETE", "/v1/streaming"), 200)
        self.assertIsNone(self.car.api("GET", "status")["streaming"])
        self.assertEqual(self.promptly("PUT", "/v1/streaming"), 200)
        self.expect_to_go_on_and_stop("has not answered")

    def test_the_name_server(self) -> None:
        self.start(f'[video]\nsource = "rtsp://localhost:{free_port()}/"\ncapture_delay_ms = 5\n')
        self.assertEqual(self.promptly("PUT", "/v1/streaming"), 409)
        (self.folder / "names").touch()
        self.assertEqual(self.promptly("PUT", "/v1/streaming"), 200)
        self.expect_to_go_on_and_stop("has not answered")
        self.assertNotIn("is not waited for", self.car.log.read_text())

    def test_the_disk(self) -> None:
        car = self.start(ROAD)
        viewer = self.members[len(self.relays)]
        viewer.stop()
        viewer.config.write_text(viewer.config.read_text() + watching(2))
        viewer.start()
        (self.folder / "disk").touch()
        car.api("PUT", "streaming")
        until("it is not ready", lambda: not car.ready())
        self.assertGreater(car.metric("disk_failures_total"), 0)
        until("it is logged", lambda: "to the disk is stuck" in car.log.read_text())
        viewer.await_more("frames_shown_total", 150)  # by when it has tried to keep a horizon
        self.assertEqual([self.promptly(method, "/v1/streaming") for method in ("DELETE", "PUT")], [200, 200])
        viewer.await_more("frames_shown_total", 30)
        (self.folder / "disk").unlink()
        until("it is ready again", car.ready)
        (self.folder / "disk").touch()
        self.expect_to_go_on_and_stop("to the disk is stuck")

    def test_a_disk_that_hangs_from_the_start_loses_nothing_that_it_holds(self) -> None:
        car = self.start(ROAD + "autostart = true\n")
        car.await_more("frames_shown_total", 30)
        for relay in self.relays:
            relay.stop()
        car.await_more("cellular_bytes_total", 100)
        self.assertEqual(car.stop(), 0)
        # The sender would give those counts back on the radio, so it is made to forget them.
        sender = self.members[len(self.relays)]
        sender.stop(signal.SIGKILL)
        shutil.rmtree(self.folder / "data" / sender.name)
        sender.start()
        player = f'[[outputs]]\nname = "side"\nrtp = "127.0.0.1:{free_port()}"\nsdp = "side.sdp"\n'
        car.config.write_text(car.config.read_text() + player)
        for trigger in "reads", "disk":
            (self.folder / trigger).touch()
        car.start()
        car.await_more("frames_shown_total", 10)
        until("it offers video", lambda: sender.api("GET", "offers"))
        until("the status says why", lambda: "opening the data folder" in car.call("GET", "/v1/status")[1])
        self.assertFalse(car.ready())
        car.api("DELETE", "watching/1")
        held = car.api("GET", "status")["entries_held"]
        for trigger in "reads", "disk":
            (self.folder / trigger).unlink()
        until("it is ready", car.ready)
        until("it has the last run's entries", lambda: car.api("GET", "status")["entries_held"] > held)

    def test_a_car_whose_config_cannot_be_read_can_be_stopped(self) -> None:
        self.found_city(2)
        config = self.folder / "hung.toml"
        os.mkfifo(config)
        car = self.enterContext(subprocess.Popen([SIDELINK, "car", config]))
        self.addCleanup(car.kill)
        with config.open("w"):
            car.terminate()
            self.assertEqual(car.wait(STOP_S + SLACK_S), 0)

    def stop_children(self) -> None:
        assert self.car.process
        tasks = Path(f"/proc/{self.car.process.pid}/task")
        children = [int(pid) for task in tasks.glob("*/children") for pid in task.read_text().split()]
        self.assertTrue(children)
        for child in children:
            handle = os.pidfd_open(child)
            self.addCleanup(os.close, handle)
            self.addCleanup(kill, handle)
            signal.pidfd_send_signal(handle, signal.SIGSTOP)

    def test_ffmpeg(self) -> None:
        port, camera = free_port(), Camera(shoot(options="-pix_fmt yuv422p -c:v libx264 -f h264", rate="2M"))
        self.addCleanup(camera.close)
        car = self.start(f'[video]\nrtp = "127.0.0.1:{port}"\ncapture_delay_ms = 0\nautostart = true\n')
        camera.send_to(port)
        until("it offers video", lambda: self.members[len(self.relays)].api("GET", "offers"))
        self.stop_children()
        until("it gives the decoder up", lambda: "ffmpeg stopped reading" in car.log.read_text())
        camera.close()
        self.expect_to_go_on_and_stop("no RTP")

    def test_a_files_ffmpeg(self) -> None:
        clip = Path(self.folder.parent, "clip.mp4")
        subprocess.check_call(f"ffmpeg -v error -f lavfi -i testsrc2=s=320x180:d=2 {clip}".split())
        self.start(f'[video]\nsource = "{clip}"\nwidth = 320\nheight = 180\nautostart = true\n')
        self.stop_children()
        self.expect_to_go_on_and_stop("no picture")

    def test_gpsd(self) -> None:
        gpsd = self.enterContext(socket.create_server(("127.0.0.1", 0), backlog=0))
        gpsd.settimeout(PATIENCE_S)
        car = self.start(keys=f'gpsd = "127.0.0.1:{gpsd.getsockname()[1]}"')
        fix = json.dumps({"class": "TPV", "mode": 3, "lat": 50.5, "lon": 0.5}, separators=(",", ":")).encode()

        # It stalls in the middle of a line, and never closes the connection, as after a power cut.
        stalled = self.enterContext(gpsd.accept()[0])
        stalled.sendall(fix[:20])
        cpu_s, began = car.metric("process_cpu_seconds_total"), time.monotonic()
        fresh = self.enterContext(gpsd.accept()[0])
        fresh.sendall(fix + b"\r\n")
        until("it has a fix", lambda: "gives fixes" in car.log.read_text())
        self.assertLess(car.metric("process_cpu_seconds_total") - cpu_s, (time.monotonic() - began) * 0.8)

        # With its queue full, no further connection is answered.
        self.enterContext(socket.create_connection(gpsd.getsockname()))
        fresh.close()
        self.expect_to_go_on_and_stop("does not answer")
