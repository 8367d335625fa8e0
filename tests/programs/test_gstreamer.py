"""GStreamer's elements in the manual's pipelines, between real cars."""

import os
import re
import signal
import statistics
import subprocess
import sys
import threading
import time
from collections.abc import Callable

from fleet import until, watching
from plugin import with_plugin
from test_cameras import HEIGHT, PICTURE_BYTES, RAW, WIDTH, CameraTest, is_narrow
from test_corner import roadside, stand
from test_players import ROOT, is_lost

MANUAL = (ROOT / "docs/integration.md").read_text()
SENDING, SHOWING = (re.findall(f"^gst-launch.*sidelink{end}.*", MANUAL, re.M)[0] for end in ("sink", "src"))
GREEN_GRAIN = "videotestsrc is-live=true pattern=snow foreground-color=0xff00ff00 background-color=0xff00c000"
OWN_PICTURES = "[video]\nfloor_percent = 0\n"
# A video sink's timing, with a pipe for its window.
WINDOW = (f"videoscale ! video/x-raw,width={WIDTH},height={HEIGHT}"
          " ! fdsink sync=true qos=true processing-deadline=15000000 max-lateness=5000000")


def colour_of(picture: bytes) -> list[float]:
    """Y, U and V along its middle row."""
    area, half = WIDTH * HEIGHT, WIDTH // 2
    return [statistics.mean(picture[at:at + half]) for at in (area // 2, area * 9 // 8, area * 11 // 8)]


class Elements(CameraTest):
    def launch(self, command: str, *descriptors: int) -> "subprocess.Popen[bytes]":
        program, *words = command.split()
        pipeline = self.enterContext(subprocess.Popen(
            [program, "-q", "-e", *words], cwd=self.folder, env=with_plugin(), pass_fds=descriptors))
        self.addCleanup(pipeline.kill)
        return pipeline

    def sending(self, caps: str = "format=NV12") -> str:
        command = SENDING.replace("v4l2src", GREEN_GRAIN)
        return re.sub(r"format=\S+", f"width=322,height=180,{caps}", command)  # GStreamer pads such rows.

    def show(self, before: str = "", beside: str = "") -> None:
        reading, writing = os.pipe()
        command = SHOWING.replace("autovideosink", f"{before}{WINDOW} fd={writing} {beside}")
        self.player = self.launch(command.replace("view.y4m", "ahead.y4m"), writing)
        os.close(writing)
        self.seen: list[tuple[bytes, float]] = []

        def watch() -> None:
            with open(reading, "rb") as window:
                while len(picture := window.read(PICTURE_BYTES)) == PICTURE_BYTES:
                    self.seen.append((picture, time.monotonic()))

        threading.Thread(target=watch, daemon=True).start()

    def await_roads(self, count: int = 5) -> list[tuple[bytes, float]]:
        before = len(self.seen)

        def roads() -> list[tuple[bytes, float]]:
            return [each for each in self.seen[before:] if not is_lost(each[0]) and not is_narrow(each[0])]

        until("the road is shown", lambda: len(roads()) >= count)
        return roads()

    def pausing(self, pipeline: str) -> tuple[Callable[[str], object], list[str]]:
        """A way to give orders to pausing.py, and the lines that it prints."""
        program = self.enterContext(subprocess.Popen(
            [sys.executable, ROOT / "tests/programs/pausing.py", pipeline], cwd=self.folder,
            env=with_plugin(), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1))
        self.addCleanup(program.kill)
        said: list[str] = []
        threading.Thread(target=said.extend, args=[map(str.strip, program.stdout or ())], daemon=True).start()
        return lambda order: print(order, file=program.stdin), said

    def test_a_roadside_pipeline_is_shown_round_the_corner_and_never_without_its_banner(self) -> None:
        self.loopback_car(1, OWN_PICTURES + roadside(-15, 2, 90))
        ours = self.loopback_car(2, '[[outputs]]\nname = "dash"\nwatch = "corner"\n' + RAW).start()
        self.show()
        self.launch(self.sending())
        stand(ours, 0, -15, 0, speed=9)

        def roads() -> list[bytes]:
            return [picture for picture, _ in self.seen if colour_of(picture)[1] < 100]

        until("it is shown", lambda: stand(ours, 0, -15, 0) and len(roads()) > 10)
        self.assertGreater(min(picture[WIDTH * HEIGHT + 1] for picture in roads()), 170)
        stand(ours, 0, -15, 180, speed=9)
        until("it goes", lambda: stand(ours, 0, -40, 180) and colour_of(self.seen[-1][0])[1] > 100)

    def test_each_format_arrives_in_its_true_colours(self) -> None:
        self.loopback_car(1, OWN_PICTURES)
        self.loopback_car(2, watching(1) + RAW).start()
        self.show()
        # videotestsrc paints the same numbers whatever range it declares, so the last come out narrower.
        for caps, colour in (("I420,colorimetry=bt601", (129, 63, 46)),
                             ("NV12,colorimetry=bt709", (129, 63, 46)),
                             ("YUY2,colorimetry=1:4:0:0", (127, 71, 56))):
            until("the view is lost", lambda: self.seen and is_lost(self.seen[-1][0]))
            sender = self.launch(self.sending(f"format={caps}"))
            for found, green in zip(colour_of(self.await_roads()[-1][0]), colour):
                self.assertAlmostEqual(found, green, delta=4, msg=caps)
            sender.kill()
            sender.wait()

    def test_a_synchronised_sink_gets_every_picture_and_blanks_without_the_car(self) -> None:
        self.loopback_car(1, OWN_PICTURES)
        self.launch(self.sending())
        self.show()
        receiver = self.loopback_car(2, watching(1) + RAW)
        frozen_ms = []
        for fault in signal.SIGSTOP, signal.SIGKILL, signal.SIGSTOP:
            receiver.start()
            times = [at for _, at in self.await_roads(12)]
            gaps = [later - at for at, later in zip(times, times[1:])]
            self.assertAlmostEqual(statistics.median(gaps), 1 / 30, delta=0.01)
            self.assertGreater(receiver.metric("frames_shown_total"), 0)
            receiver.send(fault)
            until("the screen is blank", lambda: all(is_lost(each) for each, _ in self.seen[-2:]))
            last = max(place for place, (picture, _) in enumerate(self.seen) if not is_lost(picture))
            frozen_ms.append(1000 * (self.seen[last + 1][1] - self.seen[last][1]))
            receiver.stop(signal.SIGKILL)
        self.assertLess(statistics.median(frozen_ms), 200)

    def test_what_a_slow_pipeline_makes_late_is_not_counted_as_shown(self) -> None:
        self.loopback_car(1, OWN_PICTURES)
        receiver = self.loopback_car(2, watching(1) + RAW).start()
        self.show("identity sleep-time=55000 ! ")
        until("the view is lost", lambda: self.seen)
        self.launch(self.sending())
        self.expect_said(receiver, "does not take the pictures")
        self.assertEqual(receiver.metric("frames_shown_total"), 0)
        self.assertTrue(all(is_lost(picture) for picture, _ in self.seen))

    def test_one_pipeline_streams_and_watches_and_ends_in_black(self) -> None:
        self.loopback_car(1, OWN_PICTURES + watching(2) + RAW)
        road = '[video]\nsource = "road"\nwidth = 320\nheight = 180\nautostart = true\n'
        other = self.loopback_car(2, road + watching(1)).start()
        self.show(beside=self.sending().removeprefix("gst-launch-1.0"))
        self.await_roads()
        other.await_more("frames_received_total", 5)
        self.player.send_signal(signal.SIGINT)
        self.assertEqual(self.player.wait(30), 0)
        until("the screen is black", lambda: set(self.seen[-1][0]) == {16, 128})

    def test_a_picture_from_before_a_pause_is_not_sent(self) -> None:
        sender = self.loopback_car(1, OWN_PICTURES)
        receiver = self.loopback_car(2, watching(1)).start()
        pipeline = self.sending().removeprefix("gst-launch-1.0").replace(" ! ", " name=here ! ", 1)
        order, said = self.pausing(f"{pipeline} name=sink")
        receiver.await_more("frames_received_total", 5)
        order("hold")
        until("it pauses", lambda: said.count("held") >= 2)
        sent, pauses = sender.metric("frames_sent_total"), said.count("held")
        until("it pauses again", lambda: said.count("held") >= pauses + 5)
        self.assertEqual(sender.metric("frames_sent_total"), sent)
        order("play")
        receiver.await_more("frames_received_total", 5)

    def test_a_pause_leaves_no_road_on_the_screen(self) -> None:
        self.pause_with_a_road_on_its_way()

    def test_a_pause_leaves_no_road_on_a_screen_beside_a_recording(self) -> None:
        self.pause_with_a_road_on_its_way("tee name=t ! queue ! filesink location=drive.yuv async=false t. !")

    def pause_with_a_road_on_its_way(self, between: str = "") -> None:
        self.loopback_car(1, OWN_PICTURES)
        self.loopback_car(2, watching(1) + RAW).start()
        source = f"sidelinksrc raw=ahead.y4m name=here ! {between} videoconvert qos=false"
        order, said = self.pausing(f"{source} ! fakesink name=sink sync=true signal-handoffs=true")
        until("the view is lost", lambda: "notice" in said)
        self.launch(self.sending())
        until("the road is shown", lambda: "road" in said)
        order("stay")
        until("the screen is blank", lambda: "paused" in said and said[-1] == "notice")
        order("play")
        until("the road is back", lambda: said[-3:] == ["road"] * 3)

    def test_a_pause_empties_no_recording(self) -> None:
        self.loopback_car(1, OWN_PICTURES)
        self.loopback_car(2, watching(1) + RAW).start()
        self.launch(self.sending())
        order, said = self.pausing(
            "sidelinksrc raw=ahead.y4m name=here ! videoconvert ! filesink name=sink location=drive.yuv")
        recording = self.folder / "drive.yuv"
        until("pictures are recorded", lambda: recording.exists() and recording.stat().st_size > 0)
        order("stay")
        until("it pauses", lambda: "paused" in said)
        time.sleep(0.5)
        self.assertGreater(recording.stat().st_size, 0)

    def test_what_makes_no_sense_is_refused_with_the_cause(self) -> None:
        for pipeline, cause in (("sidelinksrc ! fakesink", "set `raw`"),
                                ("videotestsrc ! sidelinksink", "set `config`"),
                                ("videotestsrc ! sidelinksink config=absent.toml", "absent.toml")):
            done = subprocess.run(["gst-launch-1.0", *pipeline.split()], env=with_plugin(), timeout=30,
                                  capture_output=True, text=True)
            self.assertNotEqual(done.returncode, 0)
            self.assertIn(cause, done.stderr)
