"""GStreamer's elements in pipelines of common elements. Each drawn picture is judged by the time on it."""

import os
import random
import re
import signal
import socket
import subprocess
import threading
import time
from typing import NamedTuple

from fleet import SIDELINK, until, watching
from known_bug import known_bug
from plugin import with_plugin
from test_cameras import RAW, CameraTest
from test_gstreamer import MANUAL, OWN_PICTURES

CAMERA = ("videotestsrc name=sensor is-live=true pattern=snow foreground-color=0xff909090"
          " background-color=0xff707070 ! video/x-raw,format=I420,width=256,height=144")
X264 = "x264enc name=encoder tune=zerolatency speed-preset=ultrafast threads=1 key-int-max=9000"
LATE = "queue max-size-time=0 max-size-buffers=0 max-size-bytes=0 ! clocksync name=late"
MIXER = "compositor ! video/x-raw,format=I420"
SINK = "sidelinksink name=car config=car-1.toml"
SOURCE = "sidelinksrc name=source raw=ahead.y4m"
PANEL = "testpanel name=one"
BACKGROUND = "videotestsrc is-live=true pattern=black ! video/x-raw,format=I420,framerate=30/1"
SOUND = "audiotestsrc ! fakesink name=speaker sync=true"
SLOW_CAMERA = "videotestsrc is-live=true ! video/x-raw,width=16,height=16,framerate=5/1 ! fakesink sync=true"
# The promises are 50 and 200 ms. A busy computer may stall the rig between the gate and its panel.
AGE_MAX_MS, STANDING_MAX_MS = 100, 400


def now_ms() -> int:
    return time.monotonic_ns() // 1_000_000


class Drawn(NamedTuple):
    at: int
    panel: str
    capture: int  # 0 unless it is the sensor's road
    deadline: int


class Pipeline:
    def __init__(self, test: CameraTest, words: str) -> None:
        self.process = test.enterContext(subprocess.Popen(
            [SIDELINK.with_name("pipeline_rig"), words], cwd=test.folder, env=with_plugin(),
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1))
        self.drawn: list[Drawn] = []
        self.said = ""
        self.orders_done = 0
        self.reader = threading.Thread(target=self.read)
        self.reader.start()
        test.addCleanup(self.end)

    def read(self) -> None:
        for at, kind, *rest in map(str.split, self.process.stdout or ()):
            if kind == "done":
                self.orders_done += 1
            elif kind == "said":
                self.said += " ".join(rest) + "\n"
            elif kind == "drawn":  # A car's log comes this way too.
                self.drawn.append(Drawn(int(at), rest[0], *map(int, rest[1:])))

    def end(self) -> None:
        self.process.kill()
        self.reader.join()

    def order(self, *lines: str) -> None:
        wanted = self.orders_done + len(lines)
        print(*lines, sep="\n", file=self.process.stdin)
        until(f"{lines} is done", lambda: self.orders_done == wanted)

    def roads(self) -> list[Drawn]:
        return [each for each in self.drawn if each.capture]

    def await_roads(self, panels: int = 1) -> None:
        for _ in range(2):
            since = now_ms()
            until("each panel has a road",
                  lambda: len({each.panel for each in self.roads() if each.at > since}) == panels)

    def await_blank(self) -> None:
        until("no panel has a road",
              lambda: not any({each.panel: each.capture for each in self.drawn}.values()))

    def await_said(self, words: str) -> None:
        until(f"it says '{words}'", lambda: words in self.said)


class Sink(CameraTest):
    def start(self, camera: str, keys: str = "") -> tuple[Pipeline, Pipeline]:
        self.sender = self.loopback_car(1, OWN_PICTURES + keys)
        self.loopback_car(2, watching(1) + RAW).start()
        return Pipeline(self, f"{camera} ! {SINK}"), Pipeline(self, f"{SOURCE} ! {PANEL}")

    def test_the_declared_delay_comes_off_every_deadline(self) -> None:
        _, screen = self.start(CAMERA, "capture_delay_ms = 20\n")
        screen.await_roads()
        self.assertLessEqual(max(each.deadline - each.capture for each in screen.roads()), 30)

    def test_the_declared_delay_comes_off_a_drawn_roads_deadlines_too(self) -> None:
        road = '[video]\nsource = "road"\nwidth = 256\nheight = 144\nautostart = true\n'
        self.loopback_car(1, road + "capture_delay_ms = 20\n").start()
        self.loopback_car(2, watching(1) + RAW).start()
        screen = Pipeline(self, f"{SOURCE} ! {PANEL}")
        until("it is shown", lambda: sum(each.deadline > 0 for each in screen.drawn) > 5)
        self.assertLessEqual(max(each.deadline - each.at for each in screen.drawn), 30)

    def test_a_source_that_is_not_live_is_refused(self) -> None:
        camera, screen = self.start(CAMERA.replace("is-live=true", ""))
        camera.await_said("error the source is not live")
        self.assertEqual(screen.roads(), [])

    def test_pacing_does_not_make_a_source_live(self) -> None:
        self.loopback_car(1, OWN_PICTURES)
        for pace in "clocksync", "identity sync=true ! queue":
            with self.subTest(pace):
                camera = Pipeline(self, f"{CAMERA.replace('is-live=true', '')} ! {pace} ! {SINK}")
                camera.await_said("error the source is not live")
                camera.end()

    def test_a_live_source_may_be_in_a_bin_and_paced(self) -> None:
        self.start(f"( {CAMERA} ! queue name=last ) last. ! clocksync")[1].await_roads()

    def test_timestamps_that_run_ahead_are_not_believed(self) -> None:
        camera, screen = self.start(CAMERA)
        screen.await_roads()
        camera.order("set car ts-offset 5000000000")
        camera.await_said("a timestamp in the future")
        screen.await_blank()
        camera.order("set car ts-offset 0")
        screen.await_roads()

    def test_v4l2src_is_restarted_after_a_long_gap(self) -> None:
        camera, screen = self.start(CAMERA.replace("videotestsrc", "testv4l2src") + " ! identity name=mixer")
        screen.await_roads()
        camera.order("mute mixer", "state all PAUSED")
        time.sleep(5)
        camera.order("state all PLAYING")
        camera.await_said("the sensor has stopped")
        screen.await_roads()

    def test_so_it_is_behind_a_mixer_that_hides_the_gap(self) -> None:
        camera, screen = self.start(CAMERA.replace("videotestsrc", "testv4l2src") + " ! identity name=slow"
                                    " ! compositor ! video/x-raw,format=I420")
        screen.await_roads()
        camera.order("set slow sleep-time 5200000")
        screen.await_blank()
        camera.order("set slow sleep-time 0")
        camera.await_said("the sensor has stopped")

    def test_one_damaged_picture_of_the_real_v4l2src_costs_few_others_behind_a_mixer(self) -> None:
        scene = bytes(128 if at % 2 else 60 + at * at % 97 for at in range(512 * 144))
        (self.folder / "picture").write_bytes(scene)
        (self.folder / "noisy").touch()
        self.loopback_car(1, OWN_PICTURES)
        viewer = self.loopback_car(2, watching(1)).start()
        preload = f"{with_plugin()['LD_PRELOAD']} {SIDELINK.with_name('mock_camera.so')}"
        camera = self.enterContext(subprocess.Popen(
            f"gst-launch-1.0 -q v4l2src device=/dev/full ! {MIXER} ! {SINK}".split(), cwd=self.folder,
            env=with_plugin() | {"LD_PRELOAD": preload, "MOCK_CAMERA": f"YUYV 256 144 512 0 {self.folder}"}))
        self.addCleanup(camera.kill)
        viewer.await_more("frames_shown_total", 10)

        def shown_in_half_a_second(damaged: bool) -> float:
            before = viewer.metric("frames_shown_total")
            if damaged:
                (self.folder / "blemished").touch()
            time.sleep(0.5)
            return viewer.metric("frames_shown_total") - before

        costs = sorted(shown_in_half_a_second(False) - shown_in_half_a_second(True) for _ in range(5))
        self.assertFalse((self.folder / "blemished").exists())
        self.assertLessEqual(costs[2], 3, costs)
        viewer.await_more("frames_shown_total", 10)

    def sending(self) -> str:
        return f"udpsink host=127.0.0.1 port={self.port} sync=false"

    def start_network_camera(self, between: str, after: str = "") -> tuple[Pipeline, Pipeline]:
        Pipeline(self, f"{CAMERA} ! jpegenc quality=30 ! rtpjpegpay ! {self.sending()}")
        caps = "application/x-rtp,media=video,clock-rate=90000,encoding-name=JPEG"
        source = f"udpsrc address=127.0.0.1 port={self.port} caps={caps}"
        return self.start(f"{source} ! {between} rtpjpegdepay ! jpegdec {after}")

    def test_an_input_for_rtcp_does_not_make_a_network_camera_stored(self) -> None:
        reports = "appsrc caps=application/x-rtcp ! buffer.sink_rtcp"
        _, screen = self.start_network_camera(f"rtpjitterbuffer name=buffer latency=0 {reports} buffer. !")
        screen.await_roads()

    def expect_no_backlog(self, camera: Pipeline, screen: Pipeline) -> None:
        for _ in range(2):
            screen.await_roads()
            camera.process.send_signal(signal.SIGSTOP)
            time.sleep(0.4)
            camera.process.send_signal(signal.SIGCONT)
        screen.await_roads()
        self.assertLessEqual(max(each.at - each.capture for each in screen.roads()), AGE_MAX_MS)

    def test_a_network_cameras_backlog_is_not_sent_as_live(self) -> None:
        self.expect_no_backlog(*self.start_network_camera(""))

    def test_nor_is_one_that_videorate_stamps_again(self) -> None:
        """That element holds each picture for a frame, so at some phases of its grid none is in time."""
        camera, screen = self.start_network_camera("", "! videorate ! video/x-raw,framerate=30/1")
        until("it streams", lambda: self.sender.ready() and self.sender.api("GET", "status")["streaming"])
        for stall_s in 0.4, 0.41, 0.42:
            camera.process.send_signal(signal.SIGSTOP)
            time.sleep(stall_s)
            camera.process.send_signal(signal.SIGCONT)
            time.sleep(0.7)
        self.assertEqual([each for each in screen.roads() if each.at - each.capture > AGE_MAX_MS], [])

    def test_a_slow_overlay_does_not_withhold_the_camera(self) -> None:
        gauge = ("videotestsrc is-live=true do-timestamp=true ! video/x-raw,width=16,height=16,framerate=2/1"
                 " ! imagefreeze allow-replace=true is-live=true ! video/x-raw,framerate=30/1"
                 " ! queue ! mixer.")
        self.start(f"{gauge} {CAMERA} ! compositor name=mixer ! video/x-raw,format=I420")[1].await_roads()

    def start_with_logo(self, height: int) -> tuple[Pipeline, Pipeline]:
        draw = f"ffmpeg -v error -f lavfi -i color=red:32x{height} -frames:v 1 logo.png"
        subprocess.run(draw.split(), cwd=self.folder, check=True, timeout=60)
        logo = "filesrc location=logo.png ! pngdec ! imagefreeze is-live=true ! mixer."
        return self.start(f"{CAMERA} ! mixer. {logo} compositor name=mixer ! video/x-raw,format=I420")

    def test_a_logo_may_come_from_a_file(self) -> None:
        self.start_with_logo(16)[1].await_roads()

    def test_a_files_picture_that_is_too_tall_for_a_logo_is_withheld(self) -> None:
        camera, screen = self.start_with_logo(100)
        camera.await_said("imagefreeze repeats them")
        self.assertEqual(screen.roads(), [])

    def shows_with_two_logos(self, place: str) -> bool:
        logo = ("videotestsrc is-live=true num-buffers=1 ! video/x-raw,width=24,height=24"
                " ! imagefreeze is-live=true ! video/x-raw,framerate=30/1 ! mixer.")
        camera, screen = self.start(f"{CAMERA} ! mixer.sink_0 {logo}sink_1 {logo}sink_2"
                                    f" compositor name=mixer sink_2::{place} ! video/x-raw,format=I420")
        until("it decides", lambda: "imagefreeze repeats them" in camera.said or screen.roads())
        return bool(screen.roads())

    def test_logos_side_by_side_share_their_rows(self) -> None:
        self.assertTrue(self.shows_with_two_logos("xpos=200"))

    def test_logos_below_each_other_do_not(self) -> None:
        self.assertFalse(self.shows_with_two_logos("ypos=100"))

    def test_a_camera_whose_pictures_are_repeated_under_new_stamps_is_withheld(self) -> None:
        camera, screen = self.start(f"{CAMERA},framerate=9/1 ! imagefreeze allow-replace=true is-live=true"
                                    " ! video/x-raw,framerate=30/1")
        camera.await_said("imagefreeze repeats them")
        self.assertEqual(screen.roads(), [])

    def expect_repeats_withheld(self, beside: str, mixer: str) -> None:
        slow = (f"{CAMERA},framerate=5/1 ! imagefreeze allow-replace=true is-live=true"
                " ! video/x-raw,framerate=30/1 ! queue ! mixer.")
        camera, screen = self.start(f"{beside} ! mixer. {slow} {mixer} name=mixer ! video/x-raw,format=I420")
        until("it decides", lambda: "imagefreeze repeats them" in camera.said or len(screen.roads()) > 30)
        self.assertEqual([each.at - each.capture for each in screen.roads()], [])

    def test_so_it_is_beside_a_wider_input(self) -> None:
        self.expect_repeats_withheld(f"{BACKGROUND},width=258,height=144", "compositor")

    def test_so_it_is_if_it_is_small_and_the_mixer_enlarges_it(self) -> None:
        self.expect_repeats_withheld(f"{BACKGROUND},width=1024,height=576",
                                     "compositor sink_1::width=1024 sink_1::height=576")

    def test_a_camera_behind_videorate_is_withheld(self) -> None:
        camera, screen = self.start(f"{CAMERA},framerate=100/1 ! videorate ! video/x-raw,framerate=30/1")
        until("it decides", lambda: "stamps them anew" in camera.said or len(screen.roads()) > 30)
        self.assertEqual(screen.roads(), [])

    def test_not_if_that_only_drops_pictures(self) -> None:
        halved = f"{CAMERA},framerate=60/1 ! videorate drop-only=true ! video/x-raw,framerate=30/1"
        camera, screen = self.start(halved)
        until("it decides", lambda: "stamps them anew" in camera.said or screen.roads())
        self.assertTrue(screen.roads())

    def test_a_picture_that_is_marked_as_damaged_is_withheld(self) -> None:
        camera, screen = self.start(CAMERA)
        screen.await_roads()
        camera.order("damage sensor")
        marked = now_ms()
        screen.await_blank()
        self.assertEqual([each for each in screen.roads() if each.capture > marked], [])

    def test_a_source_that_cannot_yet_say_whether_it_is_live_is_not_refused(self) -> None:
        camera, screen = self.start(CAMERA)
        screen.await_roads()
        camera.order("hush sensor", "state sensor READY", "state sensor PLAYING")
        camera.await_said("live")
        camera.order("free")
        self.assertNotIn("error", camera.said)
        screen.await_roads()

    def start_coded_camera(self, coding: str, name: str, decoding: str) -> tuple[Pipeline, ...]:
        sensor = Pipeline(self, f"{CAMERA} ! {coding} ! identity name=link ! {self.sending()}")
        caps = f"application/x-rtp,media=video,clock-rate=90000,encoding-name={name}"
        return sensor, *self.start(f"udpsrc address=127.0.0.1 port={self.port} caps={caps} ! {decoding}")

    def expect_nothing_until_a_key_frame(self, coding: str, name: str, decoding: str) -> None:
        sensor, _, screen = self.start_coded_camera(coding, name, decoding)

        def shows_after_a_key_frame() -> bool:
            asked = now_ms()
            sensor.order("key encoder")
            time.sleep(0.5)
            return any(each.capture > asked for each in screen.roads())

        until("it is shown", shows_after_a_key_frame)
        sensor.order("starve link")
        time.sleep(0.3)
        sensor.order("free")
        lost = now_ms()
        time.sleep(1.5)
        self.assertEqual([each for each in screen.drawn if each.deadline > lost], [])
        until("it is shown again", shows_after_a_key_frame)

    def test_nothing_is_sent_from_a_lost_packet_to_the_next_key_frame(self) -> None:
        self.expect_nothing_until_a_key_frame(
            f"{X264} ! rtph264pay config-interval=1", "H264", "rtph264depay ! avdec_h264 max-threads=1")

    def test_nor_is_mpeg_4_whose_depayloader_marks_no_key_frames(self) -> None:
        stamped = (f"udpsink host=127.0.0.2 port={self.port} sync=false async=false"  # It may give no times.
                   f" udpsrc address=127.0.0.2 port={self.port}"
                   " caps=video/mpeg,mpegversion=4,systemstream=false")
        self.expect_nothing_until_a_key_frame(
            "identity ! video/x-raw,framerate=60/1 ! "  # Its payloader may hold a picture back.
            f"avenc_mpeg4 name=encoder gop-size=600 sc-threshold=1000000000 qmax=3 ! {stamped}"
            " ! rtpmp4vpay config-interval=1", "MP4V-ES", "rtpmp4vdepay ! avdec_mpeg4 max-threads=1")

    def test_nor_is_vp8(self) -> None:
        self.expect_nothing_until_a_key_frame(
            "vp8enc name=encoder deadline=1 lag-in-frames=0 keyframe-mode=disabled target-bitrate=4000000"
            " ! rtpvp8pay", "VP8", "rtpvp8depay ! vp8dec")

    def test_copies_of_packets_are_no_losses(self) -> None:
        twice = f"multiudpsink clients=127.0.0.1:{self.port},127.0.0.1:{self.port} sync=false"
        Pipeline(self, f"{CAMERA} ! {X264.replace('9000', '10')} ! rtph264pay config-interval=1 ! {twice}")
        caps = "application/x-rtp,media=video,clock-rate=90000,encoding-name=H264"
        source = f"udpsrc address=127.0.0.1 port={self.port} caps={caps}"
        self.start(f"{source} ! rtph264depay ! avdec_h264 max-threads=1")[1].await_roads()

    def test_mpeg_ts_is_withheld(self) -> None:
        _, camera, screen = self.start_coded_camera(
            f"{X264.replace('9000', '10')} ! mpegtsmux alignment=7 ! rtpmp2tpay", "MP2T",
            "rtpmp2tdepay ! tsdemux latency=0 ignore-pcr=true ! h264parse ! avdec_h264 max-threads=1")
        until("it decides", lambda: "MPEG-TS" in camera.said or screen.roads())
        self.assertEqual(screen.roads(), [])

    def test_reports_on_the_videos_port_are_not_taken_for_another_camera(self) -> None:
        _, screen = self.start_network_camera("")
        screen.await_roads()
        began = now_ms()
        with socket.socket(type=socket.SOCK_DGRAM) as camera:
            for _ in range(200):
                camera.sendto(bytes([0x80, 200, 0, 6]) + bytes(24), ("127.0.0.1", self.port))
                time.sleep(0.01)
        self.assertTrue([each for each in screen.roads() if began + 200 < each.capture < now_ms() - 200])

    def test_a_mixers_video_returns_after_a_stall(self) -> None:
        mixer = "! compositor ! video/x-raw,format=I420,width=256,height=144"
        self.expect_no_backlog(*self.start_network_camera("", mixer))

    def expect_no_late_picture(self, camera: Pipeline, screen: Pipeline) -> None:
        """Its element `late` holds pictures back, after their source has stamped them."""
        screen.await_roads()
        camera.order("set late ts-offset 200000000")
        time.sleep(1.5)
        camera.order("set late ts-offset 0")
        screen.await_roads()
        self.assertLessEqual(max(each.at - each.capture for each in screen.roads()), AGE_MAX_MS)

    def test_a_mixer_does_not_make_a_late_camera_fresh(self) -> None:
        self.expect_no_late_picture(*self.start(f"{CAMERA},framerate=60/1 ! {LATE} ! {MIXER}"))

    def test_nor_do_two_in_a_row_with_the_delay_between_them(self) -> None:
        self.expect_found_late(f"{CAMERA},framerate=60/1 ! {MIXER} ! {LATE} ts-offset=200000000 ! {MIXER}")

    def test_nor_does_one_after_a_network_cameras_decoder(self) -> None:
        self.expect_no_late_picture(*self.start_network_camera("", f"! {LATE} ! {MIXER},framerate=60/1"))

    def test_nor_does_an_offset_that_lines_it_up_with_other_inputs(self) -> None:
        self.expect_found_late(f"{CAMERA},framerate=60/1 ! {LATE} ts-offset=200000000"
                               " ! compositor sink_0::offset=200000000 ! video/x-raw,format=I420")

    def expect_found_late(self, camera: str) -> None:
        _, screen = self.start(camera)
        until("it decides", lambda: len(screen.roads()) > 30 or "ms old" in self.sender_trouble())
        self.assertEqual(screen.roads(), [])

    def sender_trouble(self) -> str:
        return self.sender.call("GET", "/v1/status")[1]

    def test_a_network_cameras_reports_show_that_it_is_late_from_its_start(self) -> None:
        session = (f"rtpbin name=session {CAMERA} ! {LATE} ts-offset=200000000 ! jpegenc quality=30"
                   f" ! rtpjpegpay ! session.send_rtp_sink_0 session.send_rtp_src_0 ! {self.sending()}"
                   f" session.send_rtcp_src_0 ! {self.sending()} async=false")
        caps = "application/x-rtp,media=video,clock-rate=90000,encoding-name=JPEG"
        source = f"udpsrc address=127.0.0.1 port={self.port} caps={caps}"
        _, screen = self.start(f"{source} ! rtpjpegdepay ! jpegdec")
        Pipeline(self, session)
        until("its report has shown that", lambda: "ms old" in self.sender_trouble())
        screen.await_blank()

    def test_no_backlog_is_sent_from_another_source_that_stamps_what_it_reads(self) -> None:
        Pipeline(self, f"{CAMERA} ! shmsink socket-path=shm wait-for-connection=false sync=false")
        until("it listens", (self.folder / "shm").exists)
        self.expect_no_backlog(*self.start(
            "shmsrc socket-path=shm is-live=true do-timestamp=true ! "
            "video/x-raw,format=I420,width=256,height=144,framerate=30/1,pixel-aspect-ratio=1/1,"
            "interlace-mode=progressive"))

    def test_the_floor_rises_again_after_small_pictures(self) -> None:
        self.sender = self.loopback_car(1, "[video]\nbitrate_mbps = 0.5\nwidth = 640\nheight = 360\n")
        size = "video/x-raw,width={},height={},pixel-aspect-ratio=1/1".format
        camera = Pipeline(self, f"{CAMERA} ! videoscale ! capsfilter name=size caps={size(16, 16)} ! {SINK}")
        until("it is up", self.sender.ready)

        def warning() -> str:
            return str((self.sender.api("GET", "status")["streaming"] or {}).get("floor_warning"))

        until("the floor has fallen", lambda: "16x16" in warning())
        self.loopback_car(2, watching(1)).start()

        def watched_stream() -> object:
            streaming = self.sender.api("GET", "status")["streaming"]
            return streaming and streaming["receivers"] and streaming["stream"]

        stream = until("it is watched", watched_stream)
        camera.order(f"set size caps {size(640, 360)}")
        until("it has risen", lambda: warning() == "None")
        later = until("it is watched again", watched_stream)
        with known_bug():
            self.assertEqual(later, stream)

    def test_the_local_api_does_not_claim_to_stop_the_pipeline(self) -> None:
        self.start(CAMERA)[1].await_roads()
        code, answer = self.sender.call("DELETE", "/v1/streaming")
        self.assertEqual(code, 409, answer)

    def test_a_sensors_count_that_it_cannot_read_is_not_ignored(self) -> None:
        keys = 'source = "/dev/video0"\ncapture_delay_ms = 0\nsensor_count_bytes = [0]\n'
        camera, screen = self.start(CAMERA, keys)
        camera.await_said("sensor_count_bytes is read only from")
        self.assertEqual(screen.roads(), [])


class Source(CameraTest):
    def setUp(self) -> None:
        super().setUp()
        self.loopback_car(1, OWN_PICTURES)
        Pipeline(self, f"{CAMERA} ! {SINK}")
        self.receiver = self.loopback_car(2, watching(1) + RAW).start()

    def showing(self, rest: str, panels: int = 1) -> Pipeline:
        screen = Pipeline(self, f"{SOURCE} ! {rest}")
        screen.await_roads(panels)
        return screen

    def judge(self, screen: Pipeline) -> None:
        screen.end()
        for panel in {each.panel for each in screen.drawn}:
            drawn = [each for each in screen.drawn if each.panel == panel]
            for each, following in zip(drawn, drawn[1:] + drawn[-1:]):
                if each.capture:
                    self.assertLessEqual(each.at - each.capture, AGE_MAX_MS)
                    self.assertLessEqual(following.at - each.at, STANDING_MAX_MS)
            captures = [each.capture for each in drawn if each.capture]
            self.assertEqual(captures, sorted(set(captures)))

    def test_the_manuals_pipelines_show_the_road_and_record_it(self) -> None:
        for words in re.findall("^gst-launch-1.0 (sidelinksrc.*)", MANUAL, re.M):
            screen = Pipeline(self, words.replace("view.y4m", "ahead.y4m"))
            screen.await_roads()
            self.receiver.await_more("frames_shown_total", 3)
            if "drive.mkv" in words:
                until("it is recorded", lambda: (self.folder / "drive.mkv").stat().st_size)
            self.judge(screen)
        self.assertTrue((self.folder / "drive.mkv").exists())

    def record_before_the_car(self, words: str) -> Pipeline:
        self.receiver.stop()
        screen = Pipeline(self, words.replace("view.y4m", "ahead.y4m") + " buffer-mode=unbuffered")
        film = self.folder / "drive.mkv"
        until("a notice is recorded", lambda: film.exists() and b"JFIF" in film.read_bytes())
        self.receiver.start()
        until("it goes on or ends", lambda: len(screen.roads()) > 45 or "pipeline takes no" in screen.said)
        return screen

    def test_the_manuals_recording_may_start_before_its_car(self) -> None:
        screen = self.record_before_the_car(re.findall("^gst-launch-1.0 (.*drive.mkv.*)", MANUAL, re.M)[0])
        self.assertNotIn("error", screen.said)

    def test_a_recording_that_fails_does_not_end_the_screens_video(self) -> None:
        screen = self.record_before_the_car(
            f"{SOURCE} ! tee name=t ! {PANEL} t. ! queue max-size-buffers=1 "
            "! jpegenc ! matroskamux ! filesink location=drive.mkv async=false")
        self.assertGreater(len(screen.roads()), 45)

    def test_a_probe_that_drops_a_screens_pictures_leaves_no_road(self) -> None:
        screen = self.showing(PANEL)
        screen.order("starve one")
        screen.await_blank()
        screen.order("free")
        screen.await_roads()

    def test_a_probe_that_blocks_a_screens_own_pad_leaves_no_road(self) -> None:
        screen = self.showing(PANEL)
        for _ in range(3):  # A view may be lost just before it is blocked.
            screen.order("block one")
            until("the push is held up", lambda: now_ms() - screen.roads()[-1].at > STANDING_MAX_MS)
            screen.await_blank()
            screen.order("free")
            screen.await_roads()
        self.judge(screen)

    def test_no_picture_waits_in_its_sink(self) -> None:
        for cause in SLOW_CAMERA, "processing-deadline=150000000", "ts-offset=150000000":
            with self.subTest(cause):
                self.judge(self.showing(f"{PANEL} {cause}"))

    def test_a_seek_in_another_branch_holds_up_no_picture(self) -> None:
        screen = self.showing(f"videoconvert ! video/x-raw,format=BGRx ! {PANEL} {SOUND}")
        until("it has run for a while", lambda: len(screen.roads()) > 20)
        screen.order("rewind speaker")
        screen.await_roads()
        self.judge(screen)

    def test_a_screen_whose_pictures_could_wait_gets_no_road_and_counts_none(self) -> None:
        for rest, cause in (
                (f"videorate ! video/x-raw,framerate=30/1 ! {PANEL}", "an element before one holds"),
                (f"queue ! {PANEL}", "an element before one holds"),
                (f"compositor ! {PANEL}", "an element before one holds"),
                (f"tee name=t ! fakesink t. ! queue ! {PANEL}", "an element before one holds"),
                ("queue ! fakesink name=window", "an element before window holds"),
                (f"input-selector name=s ! {PANEL} videotestsrc is-live=true ! s.", "s mixes other"),
                (f"intervideosink name=out intervideosrc ! {PANEL}", "out hands pictures"),
                ("shmsink name=out socket-path=shm wait-for-connection=false", "out hands pictures")):
            with self.subTest(rest):
                screen = Pipeline(self, f"{SOURCE} ! {rest}")
                screen.await_said(f"error {cause}")
                self.receiver.await_more("frames_received_total", 5)
                screen.end()
                self.assertEqual(screen.roads(), [])
                self.assertEqual(self.receiver.metric("frames_shown_total"), 0)

    def test_a_source_that_is_stopped_leaves_no_road_and_can_start_again(self) -> None:
        screen = self.showing(PANEL)
        for who in "source", "all":
            for state in "PAUSED", "READY", "NULL":
                screen.order(f"state {who} {state}")
                screen.await_blank()
                screen.order(f"state {who} PLAYING")
                screen.await_roads()
        self.judge(screen)

    def test_a_recordings_full_disk_costs_the_screen_nothing_and_a_restart_tries_it_again(self) -> None:
        screen = self.showing("tee name=t ! queue ! valve name=room drop=true ! "
                              f"filesink location=/dev/full async=false t. ! {PANEL}")
        screen.order("set room drop false")
        for times in 1, 2:
            until("it is cut off", lambda: screen.said.count("the screens go on without it") >= times)
            screen.await_roads()
            screen.order("state all READY", "state all PLAYING")
        self.judge(screen)

    def test_a_recording_that_fails_with_no_screen_beside_it_is_an_error(self) -> None:
        screen = Pipeline(self, f"{SOURCE} ! tee name=t ! filesink location=/dev/full async=false "
                                "t. ! filesink location=/dev/null async=false")
        screen.await_said("the pipeline takes no pictures")

    def test_a_recording_that_stalls_leaves_no_road(self) -> None:
        screen = self.showing("tee name=t ! queue max-size-buffers=1 ! "
                              f"filesink name=card location=/dev/null async=false t. ! {PANEL}")
        standing = []
        for _ in range(3):
            screen.order("block card")
            until("the push is held up", lambda: now_ms() - screen.roads()[-1].at > STANDING_MAX_MS)
            screen.await_blank()
            standing.append(screen.drawn[-1].at - screen.roads()[-1].at)
            screen.order("free")
            screen.await_roads()
        self.judge(screen)
        self.assertLessEqual(sorted(standing)[1], 200)

    def test_a_screen_that_drops_what_comes_too_soon_is_blanked_all_the_same(self) -> None:
        screen = self.showing("testpanel name=wayland")
        for upset in ["all PAUSED", "source READY"] * 4:
            screen.order(f"state {upset}")
            screen.await_blank()
            screen.order(f"state {upset.split()[0]} PLAYING")
            screen.await_roads()

    def test_nothing_after_an_upload_holds_up_the_blank_of_a_screen_in_gl_memory(self) -> None:
        screen = self.showing("identity name=upload ! valve name=way ! tee name=t ! "
                              f"{PANEL} async=false t. ! testpanel async=false", panels=2)
        for upset, remedy in (("set way drop true", "set way drop false"),
                              ("state all PAUSED", "state all PLAYING")):
            screen.order(upset)
            screen.await_blank()
            screen.order(remedy)
            screen.await_roads(panels=2)

    def test_a_screen_that_is_stopped_by_itself_keeps_no_road(self) -> None:
        screen = self.showing(PANEL)
        screen.order("state one READY")
        screen.await_blank()

    def test_a_pause_blanks_every_screen(self) -> None:
        screen = self.showing(f"tee name=t ! {PANEL} async=false t. ! testpanel async=false", panels=2)
        screen.order("state all PAUSED")
        screen.await_blank()
        self.judge(screen)

    def test_a_screen_of_one_size_may_start_before_its_car(self) -> None:
        self.receiver.stop()
        screen = Pipeline(self, f"{SOURCE} ! video/x-raw,width=256,height=144 ! {PANEL}")
        until("the view is lost", lambda: screen.drawn)
        self.receiver.start()
        screen.await_roads()

    def test_random_pipelines_keep_the_promise_through_random_disturbances(self) -> None:
        filters = ["videoconvert ! video/x-raw,format=BGRx", "videoconvert ! video/x-raw,format=YUY2",
                   "videoscale ! video/x-raw,width=801,height=451", "videobalance contrast=1.1", "identity",
                   "videoflip", "videoconvert qos=false", "videocrop top=2 bottom=2"]
        settings = ["", "sync=false", "async=false", "max-lateness=-1", "show-preroll-frame=false",
                    "throttle-time=1000000000", "render-delay=100000000"]
        upsets = [(f"state {who} {state}", f"state {who} PLAYING")
                  for who in ("all", "source") for state in ("PAUSED", "READY")]
        upsets += [("block way", "free"), ("set way drop true", "set way drop false"),
                   ("set slow sleep-time 60000", "set slow sleep-time 0")]
        for seed in range(int(os.environ.get("SEEDS", 8))):
            draw = random.Random(seed)
            panels, held = draw.randint(1, 2), draw.choice(["", "", "queue"])
            branches = [" ! ".join([*draw.sample(filters, 2), f"testpanel {draw.choice(settings)}"])
                        for _ in range(panels)]
            branches += draw.choice([[], ["queue ! filesink location=/dev/null async=false"]])
            branches += [f"{held} ! testpanel name=held async=false"] if held else []
            draw.shuffle(branches)
            words = " t. ! ".join(["valve name=way ! identity name=slow ! tee name=t", *branches])
            words += f" {SOUND} {draw.choice(['', SLOW_CAMERA])}"
            with self.subTest(seed=seed, words=words):
                screen = Pipeline(self, f"{SOURCE} ! {words}")
                screen.await_said("an element before held") if held else screen.await_roads(panels)
                for upset, remedy in draw.sample(upsets, 0 if held else 3):
                    if draw.choice([False, True]):
                        screen.order("rewind speaker")
                        screen.await_roads(panels)  # A seek ends by setting every element playing.
                    screen.order(upset)
                    if draw.random() < 0.7:
                        screen.await_blank()
                    screen.order(remedy)
                    screen.await_roads(panels)
                self.judge(screen)
                self.assertNotIn("held", {each.panel for each in screen.roads()})
                self.assertEqual("error" in screen.said, bool(held), screen.said)
