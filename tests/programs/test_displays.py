"""Displays that check deadlines themselves: sidelink-play, and the library's in another process."""

import signal
import subprocess
import threading
from typing import IO

from fleet import SIDELINK, free_port, until
from plugin import with_plugin
from scripted_camera import Camera, age_ms, number_of, shoot
from test_cameras import HEIGHT, RAW, UNMARKED, WIDTH, CameraTest, Screen, bare_pictures_of, is_narrow
from test_players import ROOT, is_lost

STALLS = 10


class Displays(CameraTest):
    def start(self, *command: str) -> IO[bytes]:
        log = self.enterContext((self.folder / "display.txt").open("w"))
        self.display = subprocess.Popen(
            command, cwd=self.folder, stdout=subprocess.PIPE, stderr=log,
            env=with_plugin() if command[0].endswith("sidelink-play") else None)
        self.enterContext(self.display)
        self.addCleanup(self.display.kill)
        assert self.display.stdout
        return self.display.stdout

    def play(self, file: str) -> Screen:
        sink = f"video/x-raw,format=I420,width={WIDTH},height={HEIGHT} ! fdsink"
        return Screen(bare_pictures_of(self.start(str(ROOT / "packaging/sidelink-play"), file, sink)))

    def expect_no_late_picture_from_a_car_that_stalls(self, output: str, file: str) -> None:
        self.start_rtp(Camera(shoot()), "reencode = true", output)
        self.receiver.stop()
        self.receiver.let_hang(self.folder)
        self.receiver.start()
        screen = self.play(file)
        for _ in range(STALLS):
            screen.await_more(3)
            (self.folder / "stall").touch()
            until("it has stalled", lambda: not (self.folder / "stall").exists())
        screen.await_more(3)
        ages = [age_ms(number_of(each[UNMARKED:]), at) for each, at in screen.seen if not is_narrow(each)]
        self.assertLess(max(ages), 100)

    def test_a_stall_of_the_car_makes_no_raw_picture_late_and_the_car_hears_of_it(self) -> None:
        self.expect_no_late_picture_from_a_car_that_stalls(RAW, "ahead.y4m")
        self.assertGreaterEqual(self.receiver.metric("frames_untaken_total"), STALLS)

    def test_a_stall_of_the_car_makes_no_rtp_picture_late(self) -> None:
        output = f'rtp = "127.0.0.1:{free_port()}"\nsdp = "ahead.sdp"'
        self.expect_no_late_picture_from_a_car_that_stalls(output, "ahead.sdp")

    def expect_no_road_after_a_stop(self, output: str, file: str) -> None:
        self.start_rtp(Camera(shoot()), "reencode = true", output)
        sink = f"video/x-raw,format=I420,width={WIDTH},height={HEIGHT} ! fdsink"
        pictures = bare_pictures_of(self.start(str(ROOT / "packaging/sidelink-play"), file, sink))
        last = next(each for each in pictures if not is_lost(each))
        self.display.terminate()
        self.assertTrue(is_lost([last, *pictures][-1]))
        self.assertEqual(self.display.wait(30), -signal.SIGTERM)

    def test_a_raw_outputs_player_that_is_stopped_leaves_no_road(self) -> None:
        self.expect_no_road_after_a_stop(RAW, "ahead.y4m")

    def test_an_rtp_outputs_player_that_is_stopped_leaves_no_road(self) -> None:
        self.expect_no_road_after_a_stop(f'rtp = "127.0.0.1:{free_port()}"\nsdp = "ahead.sdp"', "ahead.sdp")

    def test_a_sink_that_takes_no_pictures_ends_the_player_with_the_reason(self) -> None:
        self.start(str(ROOT / "packaging/sidelink-play"), "ahead.y4m", "video/x-raw,framerate=7/1 ! fakesink")
        self.assertEqual(self.display.wait(30), 1)
        self.assertIn("sidelink-play: ", (self.folder / "display.txt").read_text())

    def test_the_librarys_display_blanks_by_itself_and_the_record_follows_it(self) -> None:
        said: list[bytes] = []
        lines = self.start(str(SIDELINK.with_name("example_display")), "ahead.y4m", "600")
        threading.Thread(target=said.extend, args=[lines], daemon=True).start()
        until("it says what is missing", lambda: said and b"ahead.y4m: No such file" in said[0])
        self.start_rtp(Camera(shoot()), "reencode = true")

        def await_pictures() -> None:
            before = len(said)
            until("it shows pictures", lambda: said[before:].count(b"shown 256 by 144\n") >= 5)
            self.receiver.await_more("frames_shown_total", 5)

        await_pictures()
        self.receiver.send(signal.SIGSTOP)
        until("it blanks", lambda: said[-1] == b"view lost\n")
        self.receiver.stop(signal.SIGKILL)
        self.receiver.start()
        await_pictures()
        self.display.send_signal(signal.SIGSTOP)
        until("the record says why", lambda: any(
            "does not take the pictures" in each.read_text() for each in self.folder.glob("**/seen/*.txt")))
        self.display.send_signal(signal.SIGCONT)
        await_pictures()

        self.play("ahead.y4m")
        until("a second is told why", lambda: "another reader" in (self.folder / "display.txt").read_text())
