"""Each kind of camera through two real cars: what is shown, how old it is, and the words if nothing is."""

import re
import signal
import socket
import statistics
import subprocess
import threading
import time
from collections.abc import Iterator
from typing import IO

from fleet import SIDELINK, FleetTest, Member, free_port, until, watching
from labelling import ask_the_time
from raw_pipe import pictures_of
from scripted_camera import Camera, RtspCamera, age_ms, number_of, shoot

WIDTH, HEIGHT = 256, 144  # of the picture that says that the view is lost, too
PICTURE_BYTES = WIDTH * HEIGHT * 3 // 2
RAW = f'raw = "ahead.y4m"\nwidth = {WIDTH}\nheight = {HEIGHT}'
# At this rate no picture is too hard to show whole, so nothing blurs the bars that tell its age.
UNMARKED = 24 * WIDTH  # the first sample below the warning that a looping or unreported camera gets
VIDEO = "[video]\nautostart = true\nbitrate_mbps = 2\nfloor_percent = 0\ncapture_delay_ms = 0\n"


def is_narrow(picture: bytes) -> bool:
    """A reduced picture, as from a busy computer, has a slate label in one of its corners on the right."""
    blue, red = WIDTH * HEIGHT, WIDTH * HEIGHT * 5 // 4
    corners = (WIDTH // 2 - 1, WIDTH * HEIGHT // 4 - 1)
    return any(abs(picture[blue + at] - 134) < 3 and abs(picture[red + at] - 123) < 3 for at in corners)


def bare_pictures_of(pipe: IO[bytes]) -> Iterator[bytes]:
    with pipe:
        while len(picture := pipe.read(PICTURE_BYTES)) == PICTURE_BYTES:
            yield picture


class Screen:
    """Each picture but the lost view's, which alone is red in its first corner, with when it came."""

    def __init__(self, pictures: Iterator[bytes]) -> None:
        self.seen: list[tuple[bytes, float]] = []
        threading.Thread(target=self.watch, args=(pictures,), daemon=True).start()

    def watch(self, pictures: Iterator[bytes]) -> None:
        for picture in pictures:
            if not 146 <= picture[WIDTH * HEIGHT * 5 // 4] < 160:  # a warning has 168
                self.seen.append((picture, time.monotonic()))

    def await_more(self, count: int) -> list[tuple[bytes, float]]:
        """Full pictures, since a reduced one blurs the pixels that the tests read."""
        before = len(self.seen)

        def whole() -> list[tuple[bytes, float]]:
            return [each for each in self.seen[before:] if not is_narrow(each[0])]

        until(f"{count} more pictures are shown", lambda: len(whole()) >= count)
        return whole()

    def ages_ms(self, count: int, fps: float = 30) -> list[float]:
        return [age_ms(number_of(picture[UNMARKED:]), at, fps) for picture, at in self.await_more(count)]


class CameraTest(FleetTest):
    def setUp(self) -> None:
        super().setUp()
        self.found_city(cars=2)
        self.port = free_port()

    def start_cars(self, video: str, output: str = RAW, prefix: tuple[str, ...] = ()) -> None:
        self.receiver = self.loopback_car(2, watching(1) + output).start()
        self.sender = self.loopback_car(1, VIDEO + video)
        self.sender.prefix = list(prefix)
        self.sender.start()

    def open_screen(self) -> Screen:
        return Screen(pictures_of(self.folder / "ahead.y4m"))

    def start_rtp(self, camera: Camera, video: str = "", output: str = RAW) -> Camera:
        self.addCleanup(camera.close)
        self.start_cars(f'rtp = "127.0.0.1:{self.port}"\nrtcp = "127.0.0.1:{self.port}"\n{video}', output)
        camera.send_to(self.port)
        return camera

    def expect_trouble(self, words: str) -> None:
        self.expect_said(self.sender, words)

    def expect_said(self, car: Member, words: str) -> None:
        until(f"{car.name}'s status says {words}", lambda: words in car.call("GET", "/v1/status")[1])
        until(f"{car.name}'s log says {words}", lambda: words in car.log.read_text())


class V4l2(CameraTest):
    def start_mock(self, mode: str, options: str, *environment: str) -> Screen:
        """The camera sees white on the left and black on the right, with grey in the padding beyond."""
        scene = "color=white:s=128x144,pad=256:144:0:0:black,pad=320:144:0:0:gray"
        picture = self.folder / "picture"
        subprocess.check_call(f"ffmpeg -v error -f lavfi -i {scene} -frames:v 1 {options} {picture}".split())
        prefix = (
            "env",
            f"LD_PRELOAD={SIDELINK.with_name('mock_camera.so')}",
            f"MOCK_CAMERA={mode} {self.folder}",
            "ASAN_OPTIONS=verify_asan_link_order=0",
            *environment,
        )
        self.start_cars('source = "/dev/full"', prefix=prefix)
        screen = self.open_screen()
        last_row = screen.await_more(5)[-1][0][(HEIGHT - 1) * WIDTH:]
        for x, brightness in ((4, 235), (120, 235), (136, 16), (252, 16)):
            self.assertAlmostEqual(last_row[x], brightness, delta=4)
        return screen

    def test_mjpeg(self) -> None:
        self.start_mock("MJPG 256 144 0 0", "-vf crop=256:144:0:0 -pix_fmt yuvj422p -f mjpeg")

    def test_a_driver_whose_timestamps_stand_still(self) -> None:
        (self.folder / "unstamped").touch()
        (self.folder / "slow").touch()
        screen = self.start_mock("NM12 256 144 320 2", "-pix_fmt nv12 -f rawvideo")
        screen.await_more(30)
        # What it queues while the car is stopped bears no sign of its age.
        self.sender.send(signal.SIGSTOP)
        threading.Timer(0.5, self.sender.send, [signal.SIGCONT]).start()
        until("the queue is withheld", lambda: re.search(r"\d{3} ms old before", self.sender.log.read_text()))
        screen.await_more(3)

    def test_two_fields_one_above_the_other_are_refused(self) -> None:
        screen = self.start_mock("NV12 256 144 320 0", "-pix_fmt nv12 -f rawvideo")
        for fault in "stacked", "unplugged":
            (self.folder / fault).touch()
        self.expect_trouble("unplugged")
        (self.folder / "unplugged").unlink()
        self.expect_trouble("two fields one above the other")
        (self.folder / "stacked").unlink()
        screen.await_more(3)

    def test_stamps_that_run_ahead_are_not_taken_for_the_length_of_a_suspend(self) -> None:
        suspended = "unshare", "--time", "--boottime", "600"
        if subprocess.run([*suspended, "true"], stderr=subprocess.DEVNULL).returncode != 0:
            self.skipTest("it needs a time namespace")
        (self.folder / "ahead").touch()
        self.start_mock("NV12 256 144 320 0", "-pix_fmt nv12 -f rawvideo", *suspended)

    def test_a_stuck_driver_starves_the_watchdog(self) -> None:
        systemd = self.enterContext(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        systemd.bind(str(self.folder / "notify"))
        watched = f"NOTIFY_SOCKET={self.folder}/notify", "WATCHDOG_USEC=1000000"
        self.start_mock("NM12 256 144 320 2", "-pix_fmt nv12 -f rawvideo", *watched)
        (self.folder / "stuck").touch()
        systemd.settimeout(1)
        with self.assertRaises(TimeoutError):
            for _ in range(50):
                systemd.recv(99)
        self.assertIn("reading the camera is stuck", self.sender.log.read_text())
        (self.folder / "stuck").unlink()
        systemd.settimeout(20)
        self.assertEqual(systemd.recv(99), b"WATCHDOG=1")

    def test_stamps_that_are_not_flagged_are_read_on_the_clock_that_they_are_of(self) -> None:
        (self.folder / "wall").touch()
        screen = self.start_mock("NV12 256 144 320 0", "-pix_fmt nv12 -f rawvideo")
        (self.folder / "late").touch()
        self.expect_trouble("ms old before")
        until("the view is lost", lambda: self.receiver.api("GET", "status")["watching"][0]["view_lost"])
        (self.folder / "late").unlink()
        screen.await_more(3)

    def test_a_multi_planar_camera_and_its_faults(self) -> None:
        screen = self.start_mock("NM12 256 144 320 2", "-pix_fmt nv12 -f rawvideo")
        faults = {"late": "ms old before", "damaged": "flagged as damaged", "unplugged": "unplugged"}
        for fault, words in faults.items():
            (self.folder / fault).touch()
            self.expect_trouble(words)
            until("the view is lost", lambda: self.receiver.api("GET", "status")["watching"][0]["view_lost"])
            (self.folder / fault).unlink()
            screen.await_more(3)


class Rtsp(CameraTest):
    def start_rtsp(self, camera: RtspCamera, user: str = "") -> Screen:
        self.addCleanup(camera.close)
        camera.report_to = len  # so its timestamps alone must show a lag
        self.start_cars(f'source = "rtsp://{user}127.0.0.1:{camera.port}/main"\nrequire_reports = false')
        screen = self.open_screen()
        self.assertLess(statistics.median(screen.ages_ms(10)), 50)
        return screen

    def test_a_backlog_after_a_stall_is_not_shown(self) -> None:
        camera = RtspCamera(shoot())
        screen = self.start_rtsp(camera)
        camera.stalled_until = time.monotonic() + 1
        self.assertLess(max(screen.ages_ms(20)), 300)
        self.sender.send(signal.SIGSTOP)
        threading.Timer(1, self.sender.send, [signal.SIGCONT]).start()
        self.assertLess(max(screen.ages_ms(20)), 300)

    def test_a_lag_that_outlasts_the_session_is_withheld(self) -> None:
        camera = RtspCamera(shoot())
        screen = self.start_rtsp(camera)
        camera.behind_s = 4.5  # so long a silence ends the session too
        until("a second session has begun", lambda: camera.methods.count("PLAY") >= 2)
        shown, sent = len(screen.seen), len(camera.last_packets)
        until("the camera has sent more", lambda: len(camera.last_packets) > sent + 150)
        self.assertEqual(len(screen.seen), shown)
        self.expect_trouble("ms old when they arrive")
        camera.behind_s = 0
        self.assertLess(max(screen.ages_ms(10)), 300)

    def test_a_lag_is_not_lost_with_the_timestamps_of_a_session(self) -> None:
        camera = RtspCamera(shoot())
        screen = self.start_rtsp(camera)
        camera.ticks_between_sessions = 10**8
        camera.behind_s = 0.7
        self.expect_trouble("ms old when they arrive")
        sent = len(camera.last_packets)
        until("the camera has sent more", lambda: len(camera.last_packets) > sent + 30)
        shown = len(screen.seen)
        until("and more", lambda: len(camera.last_packets) > sent + 180)
        self.assertEqual(len(screen.seen), shown)

    def test_a_camera_that_restarts_with_new_timestamps_is_shown_again(self) -> None:
        camera = RtspCamera(shoot())
        screen = self.start_rtsp(camera)
        camera.ticks_between_sessions = 10**8
        camera.behind_s = 4  # two whole cycles of the film, so this is also a pause
        until("a second session has begun", lambda: camera.methods.count("PLAY") >= 2)
        self.assertLess(statistics.median(screen.ages_ms(10)), 50)

    def test_h265_over_udp_with_a_digest_password(self) -> None:
        camera = RtspCamera(shoot(options="-c:v libx265 -f hevc"), "H265", tcp=False, password="a/b")
        self.start_rtsp(camera, "car:a%2Fb@")
        until("the session is kept alive", lambda: "OPTIONS" in camera.methods[camera.methods.index("PLAY"):])
        self.assertEqual(self.sender.stop(), 0)
        until("the session is ended", lambda: camera.methods[-1] == "TEARDOWN")


class Rtp(CameraTest):
    def test_jpeg_is_recognised_and_so_is_a_change_to_h265(self) -> None:
        self.start_cars(f'rtp = "127.0.0.1:{self.port}"\nrequire_reports = false')
        pipeline = (
            f"videotestsrc is-live=true pattern=white ! video/x-raw,format=I420,width={WIDTH},height={HEIGHT}"
            f" ! jpegenc ! rtpjpegpay ! udpsink host=127.0.0.1 port={self.port} sync=false"
        )
        screen = self.open_screen()
        with subprocess.Popen(["gst-launch-1.0", "-q", *pipeline.split()]) as jpeg:
            try:
                self.assertGreater(min(screen.await_more(5)[-1][0][UNMARKED:WIDTH * HEIGHT]), 210)
            finally:
                jpeg.kill()
        camera = Camera(shoot(options="-c:v libx265 -f hevc"))
        self.addCleanup(camera.close)
        camera.send_to(self.port)
        self.assertLess(statistics.median(screen.ages_ms(15)), 50)
        self.assertIn("H.265", self.sender.log.read_text())

    def test_an_encoder_that_stays_behind_is_withheld_and_both_ends_say_why(self) -> None:
        player = free_port()
        camera = self.start_rtp(
            Camera(shoot()), "reencode = false", f'rtp = "127.0.0.1:{player}"\ncodec = "h264"'
        )
        ask_the_time(self, player)
        self.receiver.await_more("frames_shown_total", 10)
        camera.behind_s = 0.08
        self.expect_trouble("ms old when they arrive")
        self.expect_said(self.receiver, "car 1 says that its frames are too old")
        camera.behind_s = 0
        self.receiver.await_more("frames_shown_total", 10)
        until("the reason is gone", lambda: not self.receiver.api("GET", "status")["watching"][0]["reason"])

    def test_a_camera_is_withheld_until_it_sends_a_report(self) -> None:
        camera = Camera(shoot())
        report_to, camera.report_to = camera.report_to, len
        self.start_rtp(camera)
        self.expect_trouble("until the camera sends an RTCP sender report")
        until("it has sent more", lambda: len(camera.last_packets) > 60)
        self.assertEqual(self.sender.metric("frames_sent_total"), 0)
        camera.report_to = report_to
        self.open_screen().await_more(10)

    def test_an_rtp_output_at_its_defaults_plays_a_sender_at_its_defaults(self) -> None:
        self.start_rtp(Camera(shoot()), output=f'rtp = "127.0.0.1:{free_port()}"\nsdp = "ahead.sdp"')
        self.receiver.await_more("frames_shown_total", 30)
        self.assertIn("VP8/90000", (self.folder / "ahead.sdp").read_text())

    def test_the_sender_hears_why_a_receiver_shows_nothing(self) -> None:
        self.start_rtp(Camera(shoot()), "reencode = true")
        self.expect_trouble("car 2 has shown nothing for 2 s: no player reads")

    def test_a_receiver_says_why_its_output_cannot_show_the_video(self) -> None:
        self.start_rtp(Camera(shoot()), "reencode = false")
        self.expect_said(self.receiver, "car 1 sends H.264")

    def test_a_silent_camera_is_named_at_both_ends(self) -> None:
        self.start_cars(f'rtp = "127.0.0.1:{self.port}"')
        self.expect_trouble("no RTP is arriving")
        self.expect_said(self.receiver, "car 1 offers no video")

    def test_a_camera_that_dies_is_named_at_both_ends_and_its_car_is_not_ready(self) -> None:
        camera = self.start_rtp(Camera(shoot()), "reencode = true")
        self.open_screen().await_more(5)
        self.assertTrue(self.sender.ready())
        camera.close()
        until("it says why", lambda: "the camera gives no video" in self.sender.call("GET", "/ready")[1])
        self.expect_said(self.receiver, "car 1 says that its camera's pictures are missing")
        camera = Camera(shoot())
        self.addCleanup(camera.close)
        camera.send_to(self.port)
        until("it is ready again", self.sender.ready)

    def test_drops_at_the_cameras_socket_are_counted(self) -> None:
        camera = self.start_rtp(Camera(shoot()), "reencode = true")
        self.open_screen().await_more(5)
        self.sender.send(signal.SIGSTOP)
        for _ in range(300):
            camera.output(bytes(60000))
        self.sender.send(signal.SIGCONT)
        until("they are counted", lambda: self.sender.metric('kernel_drops_total{link="camera"}') > 0)
