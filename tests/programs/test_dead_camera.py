"""A camera that has frozen, or that sees nothing, is never passed off as a live road."""

import signal
import subprocess
import time
from itertools import product

from fleet import SIDELINK, FleetTest, Member, free_port, until, watching
from scripted_camera import CYCLE, Camera, shoot


class DeadCamera(FleetTest):
    def start(self, mode: str, scene: str, options: str, pictures: int = 1, more: str = "") -> None:
        self.found_city(cars=2)
        take = f"ffmpeg -v error -f lavfi -i {scene} -frames:v {pictures} {options} -"
        film = subprocess.check_output(take.split())
        size = len(film) // pictures
        for n in range(pictures):
            (self.folder / (f"picture-{n}" if n else "picture")).write_bytes(film[n * size:(n + 1) * size])
        self.receiver = self.loopback_car(2, watching(1)).start()
        video = '[video]\nsource = "/dev/full"\nautostart = true\nbitrate_mbps = 1\ncapture_delay_ms = 0'
        self.sender = self.loopback_car(1, f"{video}\n{more}")
        self.sender.prefix = [
            "env",
            f"LD_PRELOAD={SIDELINK.with_name('mock_camera.so')}",
            f"MOCK_CAMERA={mode} {self.folder}",
            "ASAN_OPTIONS=verify_asan_link_order=0",
        ]
        self.sender.start()

    def expect_both_to_say(self, words: str) -> None:
        def says(car: Member) -> bool:
            return words in car.call("GET", "/v1/status")[1] and words in car.log.read_text()

        until(f"both cars say {words}", lambda: says(self.sender) and says(self.receiver))

    def view_lost(self) -> bool:
        return bool(self.receiver.api("GET", "status")["watching"][0]["view_lost"])

    def await_mark(self, unverified: bool) -> None:
        def covers() -> dict[str, object]:
            return self.receiver.api("GET", "status")["watching"][0]["covers"] or {}

        until(f"unverified is {unverified}", lambda: covers().get("unverified") == unverified)

    def drive_until_withheld(self) -> None:
        began = time.monotonic()

        def drive() -> bool:
            north = (time.monotonic() - began) * 1e-4
            self.sender.api("PUT", "position", latitude=north, longitude=0, speed=11, heading=0)
            return self.view_lost() and "has frozen" in self.receiver.call("GET", "/v1/status")[1]

        until("the camera is withheld", drive)

    def test_an_uncompressed_camera_that_freezes_is_withheld_until_it_recovers(self) -> None:
        self.start("NV12 320 180 320 0", "testsrc2=s=320x180", "-pix_fmt nv12 -f rawvideo")
        self.receiver.await_more("frames_shown_total", 30)
        (self.folder / "frozen").touch()
        self.expect_both_to_say("has frozen")
        until("the view is lost", self.view_lost)
        sent = self.sender.metric("frames_sent_total")
        until("the stream has ended", lambda: self.sender.metric("receivers") == 0)
        self.expect_both_to_say("has frozen")
        self.assertEqual(self.sender.metric("frames_sent_total"), sent)
        (self.folder / "frozen").unlink()
        self.receiver.await_more("frames_shown_total", 10)

    def test_a_driver_that_goes_round_its_old_buffers_is_withheld(self) -> None:
        self.start("NV12 320 180 320 0", "testsrc2=s=320x180", "-pix_fmt nv12 -f rawvideo")
        self.receiver.await_more("frames_shown_total", 30)
        (self.folder / "unwritten").touch()
        self.expect_both_to_say("has frozen")
        until("the view is lost", self.view_lost)

    def test_a_still_scene_is_live_by_the_count_in_its_buffers_until_that_stands(self) -> None:
        count = "sensor_count_bytes = [2, 0]"
        self.start("NV12 320 180 320 0", "testsrc2=s=320x180", "-pix_fmt nv12 -f rawvideo", more=count)
        (self.folder / "counting").touch()
        self.receiver.await_more("frames_shown_total", 20)
        self.await_mark(False)
        (self.folder / "counting").unlink()
        self.expect_both_to_say("has frozen")
        until("the view is lost", self.view_lost)

    def test_a_drivers_count_and_a_few_changing_pixels_prove_nothing(self) -> None:
        self.start("NV12 320 180 320 0", "testsrc2=s=320x180", "-pix_fmt nv12 -f rawvideo",
                   more="direct_sensor = true")
        self.receiver.await_more("frames_shown_total", 20)
        self.await_mark(True)
        (self.folder / "noisy").touch()
        self.await_mark(False)
        (self.folder / "noisy").unlink()
        self.drive_until_withheld()

    def test_an_unreadable_memory_of_pictures_marks_a_moving_cars_video_until_it_is_gone(self) -> None:
        self.start("NV12 320 180 320 0", "testsrc2=s=320x180", "-pix_fmt nv12 -f rawvideo",
                   more="sensor_count_bytes = [2, 0]")
        (self.folder / "counting").touch()
        until("it keeps sketches", lambda: any(self.folder.rglob("pictures-seen")))
        self.sender.stop()
        unreadable = next(self.folder.rglob("pictures-seen")).with_suffix(".old")
        unreadable.symlink_to("/proc/self/mem")  # whose first bytes give EIO
        self.sender.start()
        until("the status names the file",
              lambda: "pictures-seen.old" in (self.sender.api("GET", "status")["disk_trouble"] or ""))
        began, shown = time.monotonic(), self.receiver.metric("frames_shown_total")

        def drives_with_video() -> bool:
            north = (time.monotonic() - began) * 1e-4
            self.sender.api("PUT", "position", latitude=north, longitude=0, speed=11, heading=0)
            return self.receiver.metric("frames_shown_total") > shown + 30

        until("it is shown", drives_with_video)
        self.await_mark(True)
        unreadable.unlink()
        self.await_mark(False)
        until("the trouble is gone", lambda: not self.sender.api("GET", "status")["disk_trouble"])

    def start_h264(self, reencode: bool, frozen: bool = True, more: str = "") -> Camera:
        """If its sensor has frozen, its encoder goes on refining the picture."""
        self.found_city(cars=2)
        port, camera = free_port(), Camera(shoot(frozen=frozen))
        self.addCleanup(camera.close)
        self.receiver = self.loopback_car(2, watching(1)).start()
        video = f'rtp = "127.0.0.1:{port}"\nreencode = {str(reencode).lower()}\ncapture_delay_ms = 0'
        video += f"\n{more}"
        self.sender = self.loopback_car(1, f"[video]\nautostart = true\nbitrate_mbps = 0.5\n{video}").start()
        camera.send_to(port)
        return camera

    def test_a_frozen_h264_camera_is_warned_of_and_withheld_once_its_car_moves(self) -> None:
        camera = self.start_h264(reencode=True)
        self.expect_both_to_say("repeats one picture")
        self.receiver.await_more("frames_shown_total", 10)
        self.drive_until_withheld()
        camera.film = shoot()
        self.receiver.await_more("frames_shown_total", 10)

    def test_a_camera_that_sends_its_last_two_seconds_again_is_withheld_once_its_car_moves(self) -> None:
        self.start_h264(reencode=True, frozen=False)
        self.receiver.await_more("frames_shown_total", 2 * CYCLE)
        self.drive_until_withheld()

    def test_a_loop_that_is_passed_through_is_marked_and_withheld_once_its_car_moves(self) -> None:
        self.start_h264(reencode=False, frozen=False)
        self.receiver.await_more("frames_shown_total", CYCLE)
        self.await_mark(True)
        self.drive_until_withheld()

    def test_a_healthy_camera_whose_reports_are_not_required_is_marked(self) -> None:
        self.found_city(cars=2)
        self.receiver = self.loopback_car(2, watching(1)).start()
        port = free_port()
        camera = subprocess.Popen(
            "ffmpeg -v error -re -f lavfi -i life=s=64x36:r=30:seed=1:rule=B2/S,scale=256:144,format=yuv420p"
            " -vf settb=AVTB,setpts=RTCTIME -fps_mode passthrough -enc_time_base 1/90000"
            " -start_time_realtime 1"
            f" -c:v libx264 -preset ultrafast -tune zerolatency -b:v 500k -g 10 -f rtp"
            f" rtp://127.0.0.1:{port}?rtcpport={port}".split(),
            stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
        self.addCleanup(camera.wait)
        self.addCleanup(camera.kill)
        video = f'[video]\nautostart = true\nrtp = "127.0.0.1:{port}"\ncapture_delay_ms = 0\n'
        for reencode, required in product(("true", "false"), repeat=2):
            keys = f"reencode = {reencode}\nrequire_reports = {required}"
            sender = self.loopback_car(1, video + keys).start()
            self.receiver.await_more("frames_shown_total", 20)
            self.await_mark(required == "false")
            sender.stop()

    def test_a_long_loop_of_uncompressed_pictures_is_warned_of_and_withheld_once_its_car_moves(self) -> None:
        self.start("NV12 320 180 320 0", "testsrc2=s=320x180", "-pix_fmt nv12 -f rawvideo", pictures=100)
        (self.folder / "noiseless").touch()
        self.expect_both_to_say("repeats one picture")
        self.receiver.await_more("frames_shown_total", 10)
        self.drive_until_withheld()

    def test_a_loop_is_not_live_again_after_its_car_is_killed(self) -> None:
        self.start_h264(reencode=False, frozen=False)
        self.receiver.await_more("frames_shown_total", CYCLE + 15)
        self.await_mark(True)
        self.sender.stop(signal.SIGKILL)
        until("the view is lost", self.view_lost)
        shown = self.receiver.metric("frames_shown_total")
        self.sender.start()

        def shows_more() -> bool:
            covers = self.receiver.api("GET", "status")["watching"][0]["covers"]
            self.assertTrue(not covers or covers["unverified"])
            return self.receiver.metric("frames_shown_total") > shown + 20

        until("it is shown again", shows_more)

    def test_a_frozen_camera_is_withheld_if_it_is_passed_through(self) -> None:
        camera = self.start_h264(reencode=False)
        self.expect_both_to_say("repeats one picture")
        until("the stream has ended", lambda: self.view_lost() and self.sender.metric("receivers") == 0)
        sent, filmed = self.sender.metric("frames_sent_total"), len(camera.last_packets)
        until("more frames have come", lambda: len(camera.last_packets) > filmed + CYCLE // 2)
        self.assertEqual(self.sender.metric("frames_sent_total"), sent)
        camera.film = shoot()
        self.receiver.await_more("frames_shown_total", CYCLE)

    def test_a_compressing_camera_that_repeats_itself_is_shown_with_a_warning(self) -> None:
        self.start("MJPG 320 180 0 0", "testsrc2=s=320x180", "-pix_fmt yuvj422p -f mjpeg")
        self.expect_both_to_say("repeats one picture")
        self.receiver.await_more("frames_shown_total", 10)

    def test_a_camera_that_is_smaller_than_the_config_allows_gets_the_floor_of_its_size(self) -> None:
        self.start("NV12 64 36 64 0", "testsrc2=s=64x36", "-pix_fmt nv12 -f rawvideo")
        warning = until("it falls", lambda: self.sender.api("GET", "status")["streaming"]["floor_warning"])
        self.assertIn("64x36", warning)

    def test_an_empty_picture_is_withheld(self) -> None:
        self.start("NV12 320 180 320 0", "color=black:s=320x180", "-pix_fmt nv12 -f rawvideo")
        self.expect_both_to_say("empty")
        self.assertTrue(self.view_lost())
        self.assertEqual(self.sender.metric("frames_sent_total"), 0)
