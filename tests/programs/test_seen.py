"""The driver's record of a drive with a blackout in it, read back with `sidelink seen`."""

import itertools
import os
import re
import shutil
import signal
import subprocess
import time
from datetime import datetime, timedelta

from fleet import SIDELINK, FleetTest, Member, free_port, until
from labelling import ask_the_time
from raw_pipe import start_player

ALONE = "[cellular]\nrepair = false\n"
ROAD = '[video]\nsource = "road"\nwidth = 320\nheight = 180\nbitrate_mbps = 1\nautostart = true\n'
# Its grey scene never repeats. A test pattern does, and is rightly taken for a loop.
CAMERA = (
    "ffmpeg -nostdin -v error -re -f lavfi -i life=s=64x36:r=30:seed=1:rule=B2/S,scale=320:180,format=yuv420p"
    " -vf settb=AVTB,setpts=RTCTIME -fps_mode passthrough -enc_time_base 1/90000 -start_time_realtime 1"
    " -c:v libx264 -b:v 1M -g 10 -preset ultrafast -tune zerolatency -x264-params repeat-headers=1"
    " -f rtp rtp://127.0.0.1:{port}"
)


def is_lost(picture: bytes) -> bool:
    return min(picture[-16:]) > 145


class Seen(FleetTest):
    def lines(self, *options: str) -> list[list[str]]:
        return [line.split("\t") for line in self.sidelink("seen", "data/car-2", *options).splitlines()]

    def start_player(self) -> None:
        start_player(self, self.folder / "dash.y4m")

    def drive(self, video: str, output: str, keys: str = "keep_video_minutes = 1") -> Member:
        """The sender stands still for 1.5 s, and then the viewer is killed."""
        self.found_city(2)
        sender = self.loopback_car(1, ALONE + video).start()
        viewer = self.loopback_car(2, f'{ALONE}[[outputs]]\nname = "dash"\nwatch = 1\n{output}', keys).start()
        if "raw" in output:
            self.start_player()
        if passed_through := re.search(r':(\d+)"\ncodec = "h264"', output):
            ask_the_time(self, int(passed_through[1]))
        viewer.await_more("frames_shown_total", 45)
        sender.send(signal.SIGSTOP)
        time.sleep(1.5)
        sender.send(signal.SIGCONT)
        viewer.await_more("frames_shown_total", 60)
        self.killed_at = time.time()
        viewer.stop(signal.SIGKILL)
        return viewer

    def blackout(self) -> tuple[list[str], float]:
        """The line that begins the longest one, and its seconds."""
        lines = list(itertools.dropwhile(lambda line: line[2] == "lost", self.lines()))
        changes = [next(same) for _, same in itertools.groupby(lines, lambda line: line[2] == "lost")]
        seconds, line = max(
            ((datetime.fromisoformat(after[0]) - datetime.fromisoformat(line[0])).total_seconds(), line)
            for line, after in itertools.pairwise(changes)
            if line[2] == "lost"
        )
        return line, seconds

    def film(self, *options: str) -> list[bytes]:
        self.lines("--video", "seen.mp4", *options)
        command = "ffmpeg -v error -i seen.mp4 -vf scale=16:16 -pix_fmt yuv420p -f rawvideo -"
        raw = subprocess.run(command.split(), cwd=self.folder, check=True, stdout=subprocess.PIPE).stdout
        return [raw[at:at + 384] for at in range(0, len(raw), 384)]

    def check_video(self) -> None:
        runs = [(red, list(run)) for red, run in itertools.groupby(self.film(), is_lost)]
        gaps = [len(run) / 60 for red, run in runs[:-1] if red]
        self.assertAlmostEqual(max(gaps), self.blackout()[1], delta=0.1)
        self.assertGreater(len({bytes(p) for red, run in runs if not red for p in run}), 50)

    def test_a_blackout_is_on_record_after_a_kill_and_no_picture_is(self) -> None:
        viewer = self.drive(ROAD, 'raw = "dash.y4m"', keys="")
        lost, seconds = self.blackout()
        self.assertEqual(lost[1:], ["dash", "lost", "", "no whole frame arrives in time"])
        self.assertGreater(seconds, 1.2)
        self.assertEqual(self.lines("--from", lost[0], "--to", lost[0])[-1], lost)
        self.assertEqual(self.lines("--from", lost[0], "--to", lost[0])[0][3], "CAR 1")
        self.assertLess(self.killed_at - datetime.fromisoformat(self.lines()[-1][0]).timestamp(), 2)
        self.assertIn("keep_video_minutes", self.sidelink("seen", "data/car-2", "--video", "x.mp4", expect=2))
        self.assertIn("is not a time", self.sidelink("seen", "data/car-2", "--from", "noon", expect=2))

        with next(self.folder.glob("data/car-2/seen/*")).open("ab") as torn:
            torn.write(lost[0].encode() + b"\tdash\twh\0\0\0")
        before = self.lines()
        viewer.start().stop()
        self.assertEqual(self.lines()[: len(before)], before)
        self.assertEqual(self.lines()[len(before)][4], "nothing has been shown yet")

    def test_the_video_has_the_drivers_gap_and_goes_when_the_option_does(self) -> None:
        viewer = self.drive(ROAD, 'raw = "dash.y4m"')
        self.check_video()
        began = datetime.fromisoformat(self.blackout()[0][0])
        span = [(began + timedelta(seconds=seconds)).isoformat() for seconds in (0.2, 0.7)]
        inside_gap = self.film("--from", span[0], "--to", span[1])
        self.assertEqual([is_lost(each) for each in inside_gap[:30]], [True] * 30)
        viewer.config.write_text(viewer.config.read_text().replace("keep_video_minutes = 1", ""))
        viewer.start().stop()
        self.assertEqual(list(self.folder.glob("data/car-2/seen/*.pictures")), [])

    def test_vp8_that_goes_to_a_player_is_kept(self) -> None:
        self.drive(ROAD, f'rtp = "127.0.0.1:{free_port()}"\ncodec = "vp8"')
        self.assertTrue(all("not known to be seen" in line[4] for line in self.lines() if line[2] != "lost"))
        self.check_video()

    def test_h264_that_is_passed_through_is_kept(self) -> None:
        port = free_port()
        camera = subprocess.Popen(CAMERA.format(port=port).split(), stdout=subprocess.DEVNULL)
        self.addCleanup(camera.wait)
        self.addCleanup(camera.kill)
        video = f'[video]\nrtp = "127.0.0.1:{port}"\ncapture_delay_ms = 1\nautostart = true\n'
        video += "reencode = false\n"
        self.drive(video, f'rtp = "127.0.0.1:{free_port()}"\ncodec = "h264"')
        self.check_video()

    def test_the_record_the_film_and_the_status_have_only_what_a_player_took(self) -> None:
        self.found_city(2)
        self.loopback_car(1, ALONE + ROAD).start()
        output = '[[outputs]]\nname = "dash"\nwatch = 1\nraw = "dash.y4m"'
        viewer = self.loopback_car(2, ALONE + output, "keep_video_minutes = 1").start()

        def expect_lost(why: str) -> None:
            until(f"the status says {why}", lambda: why in viewer.call("GET", "/v1/status")[1])
            self.assertTrue(viewer.api("GET", "status")["watching"][0]["view_lost"])
            until(f"the record says {why}", lambda: why in self.lines()[-1][4])

        expect_lost("no player reads")
        self.assertEqual({line[2] for line in self.lines()}, {"lost"})
        with (self.folder / "dash.y4m").open("rb"):
            expect_lost("does not take the pictures")
        self.assertEqual(viewer.metric("frames_shown_total"), 0)
        self.start_player()
        viewer.await_more("frames_shown_total", 10)
        # Without a position there is no car ahead. The film has that gap from its first moment.
        viewer.api("PUT", "watching/ahead", output="dash")
        until("it is on record", lambda: "position" in self.lines()[-1][4])
        until("it is repeated", lambda: sum("position" in line[4] for line in self.lines()) > 2)
        viewer.stop()
        ended = [line for line in self.lines() if line[4] == "the watch has ended"][0][0]
        after = datetime.fromisoformat(ended) + timedelta(seconds=0.02)
        self.assertTrue(all(map(is_lost, self.film("--from", after.isoformat()))))

    def test_h264_with_long_term_references_is_kept(self) -> None:
        self.found_city(2)
        viewer = self.loopback_car(2, ALONE, "keep_video_minutes = 1")
        sender = self.loopback_car(1, ALONE)
        for name, words in ("sender", [sender.config, "60"]), ("receiver", [viewer.config, "1"]):
            program = subprocess.Popen([str(SIDELINK.with_name(f"example_h264_{name}")), *map(str, words)])
            self.addCleanup(self.enterContext(program).kill)
        files = self.folder / "data/car-2/seen"
        until("it has a JPEG", lambda: any(b"JFIF" in each.read_bytes() for each in files.glob("*.pictures")))

    def test_a_picture_from_when_the_clock_was_ahead_adds_nothing_to_the_film(self) -> None:
        self.found_city(2)
        (seen := self.folder / "data/car-2/seen").mkdir(parents=True)
        (seen / "1.txt").touch()
        start = datetime.fromisoformat("2027-01-01T12:00:00+00:00")
        seconds = [-3.0, 3600.0, *(step / 10 for step in range(-5, 20))]
        dates = (round((start.timestamp() + each) * 1e6).to_bytes(8, "big") for each in seconds)
        (seen / "1.pictures").write_bytes(b"".join(date + b"\4dash\0" for date in dates))
        film = self.film("--from", start.isoformat(), "--to", (start + timedelta(seconds=1)).isoformat())
        self.assertAlmostEqual(len(film), 60, delta=1)
        self.assertFalse(any(map(is_lost, film)))

    def test_the_film_says_that_the_view_was_lost_only_where_the_lines_prove_it(self) -> None:
        """The disk takes no picture after the first second, and no line after the sixth."""
        self.found_city(2)
        (seen := self.folder / "data/car-2/seen").mkdir(parents=True)
        start = datetime.fromisoformat("2027-01-01T12:00:00+00:00")

        def at(seconds: float) -> str:
            return (start + timedelta(seconds=seconds)).isoformat()

        def keep(name: str, first: int) -> None:
            dates = (round((start.timestamp() + first + n / 10) * 1e6).to_bytes(8, "big") for n in range(10))
            (seen / name).write_bytes(b"".join(date + b"\4dash\0" for date in dates))

        def write(name: str, views: dict[int, str]) -> None:
            lines = (f"{at(second)}\tdash\t{view}\t\t\n" for second, view in views.items())
            (seen / name).write_text("\tdash\n" + "".join(lines))

        keep("1.pictures", 0)
        write("1.txt", {0: "whole", 1: "whole", 2: "whole", 3: "lost", 4: "whole", 5: "whole", 6: "lost"})
        self.assertAlmostEqual(len(self.film()), 6.2 * 60, delta=2)
        keep("2.pictures", 9)
        write("2.txt", {9: "whole"})
        film = self.film("--from", at(0.5), "--to", at(9.5))[::60]
        self.assertEqual([second for second, each in enumerate(film) if is_lost(each)], [3])

    def record_two_seconds(self, fps: int) -> None:
        """They begin at noon, and end with no last line, as when the car is killed."""
        self.found_city(2)
        (seen := self.folder / "data/car-2/seen").mkdir(parents=True)
        lines = (f"2027-01-01T12:00:0{second}Z\tdash\twhole\tCAR 1\t\n" for second in range(3))
        (seen / "1.txt").write_text("\tdash\n" + "".join(lines))
        noon = datetime.fromisoformat("2027-01-01T12:00:00Z").timestamp()
        dates = (round((noon + n / fps) * 1e6).to_bytes(8, "big") for n in range(2 * fps))
        (seen / "1.pictures").write_bytes(b"".join(date + b"\4dash\0" for date in dates))

    def test_a_dead_cars_last_line_does_not_answer_for_later_times(self) -> None:
        self.record_two_seconds(30)
        self.assertEqual(self.lines("--from", "2027-01-01T12:00:01.5Z")[0][2], "whole")
        self.assertEqual([line[2] for line in self.lines("--from", "2027-01-01T12:00:05Z")], ["unknown"])

    def test_a_lost_view_does_not_answer_for_a_drive_that_left_no_record(self) -> None:
        (folder := self.folder / "data/car-2/seen").mkdir(parents=True)
        line = "2027-01-01T12:{0}:{1}.000Z\tdash\tlost\t\twhy {1}\n".format
        runs = [line(minute, 10) + line(minute, 20) for minute in (10, 30)]
        (folder / "0000000001.txt").write_text("".join("\tdash\n" + run for run in runs))
        for at, view in (("10:15", "lost"), ("20:00", "unknown"), ("30:15", "lost"), ("30:21", "lost"),
                         ("30:22", "unknown")):
            self.assertEqual(self.lines("--from", f"2027-01-01T12:{at}Z")[0][2], view)
        (folder / "0000000002.txt").write_text(line(30, 30).replace("why 30", "the watch has ended"))
        self.assertEqual(self.lines("--from", "2027-01-01T12:30:31Z")[0][2], "unknown")

    def test_a_quick_cameras_film_runs_in_real_time(self) -> None:
        self.record_two_seconds(120)
        self.assertAlmostEqual(len(self.film("--to", "2027-01-01T12:00:01.5Z")), 90, delta=1)

    def test_an_answer_that_was_cut_short_is_a_failure(self) -> None:
        self.record_two_seconds(30)
        seen = [str(SIDELINK), "seen", "data/car-2"]
        with open("/dev/full", "w") as full:
            self.assertEqual(subprocess.run(seen, cwd=self.folder, stdout=full).returncode, 2)
        # As on a disk that fills at the end, which ffmpeg does not report.
        (cutting := self.folder / "ffmpeg").write_text(
            f'#!/bin/sh\n{shutil.which("ffmpeg")} "$@" && truncate -s -100 x.mp4\n')
        cutting.chmod(0o755)
        done = subprocess.run([*seen, "--video", "x.mp4"], cwd=self.folder, capture_output=True, text=True,
                              env=os.environ | {"PATH": f"{self.folder}:{os.environ['PATH']}"})
        self.assertEqual(done.returncode, 2)
        self.assertIn("cut short", done.stderr)

    def test_a_record_that_cannot_be_written_is_reported_and_stops_no_video(self) -> None:
        self.found_city(2)
        (self.folder / "data/car-2").mkdir(parents=True)
        (self.folder / "data/car-2/seen").touch()
        self.loopback_car(1, ALONE + ROAD).start()
        viewer = self.loopback_car(2, ALONE + '[[outputs]]\nname = "dash"\nwatch = 1\n').start()
        until("it says so", lambda: "cannot keep the driver's record" in viewer.log.read_text())
        viewer.await_more("frames_shown_total", 30)
        self.assertGreater(viewer.metric("disk_failures_total"), 0)
        self.assertIn("driver's record", viewer.api("GET", "status")["disk_trouble"])
        self.assertEqual(viewer.metric("ready"), 1)
        (self.folder / "data/car-2/seen").unlink()
        until("the trouble is over", lambda: viewer.api("GET", "status")["disk_trouble"] is None)
