"""The manual's player commands, with a pipe for a window, and the readers of a raw output."""

import os
import re
import signal
import statistics
import subprocess
import threading
import time
from pathlib import Path
from typing import IO

from fleet import free_port, until
from plugin import with_plugin
from scripted_camera import Camera, age_ms, number_of, shoot
from test_cameras import HEIGHT, PICTURE_BYTES, RAW, UNMARKED, WIDTH, CameraTest, is_narrow

ROOT = Path(__file__).resolve().parents[2]


def is_lost(picture: bytes) -> bool:
    """That view is red down to its last corner."""
    return 146 <= picture[-1] < 160 and 114 <= picture[WIDTH * HEIGHT * 5 // 4 - 1] < 126


class Players(CameraTest):
    """At 10 frames a second, a held one stands out."""

    def play(self, file: str) -> list[tuple[bytes, float]]:
        manual = "".join(page.read_text() for page in [ROOT / "README.md", *(ROOT / "docs").glob("*.md")])
        lines = "".join(re.findall(r"```sh(.*?)```", manual, re.S)).splitlines()
        (command,) = {line for line in lines if file in line}
        self.assertIn("autovideosink", command)
        sink = f"'video/x-raw,format=I420,width={WIDTH},height={HEIGHT} ! fdsink'"
        player = self.enterContext(subprocess.Popen(
            "exec " + command.replace("autovideosink", sink), shell=True, cwd=self.folder,
            env={**with_plugin(), "PATH": f"{ROOT}/packaging:{os.environ['PATH']}"}, stdout=subprocess.PIPE,
        ))
        self.addCleanup(player.kill)
        seen: list[tuple[bytes, float]] = []

        def watch(window: IO[bytes]) -> None:
            while len(picture := window.read(PICTURE_BYTES)) == PICTURE_BYTES:
                seen.append((picture, time.monotonic()))

        threading.Thread(target=watch, args=[player.stdout], daemon=True).start()
        return seen

    def expect_fresh_blank_and_fresh_again(self, file: str, video: str, output: str) -> None:
        self.start_rtp(Camera(shoot(), fps=10), f"fps = 10\n{video}", output)
        seen = self.play(file)

        def expect_fresh() -> None:
            before = len(seen)

            def ages() -> list[float]:
                roads = [each for each in seen[before:] if not is_lost(each[0]) and not is_narrow(each[0])]
                return [age_ms(number_of(picture[UNMARKED:]), at, 10) for picture, at in roads[3:]]

            until("the road is shown", lambda: len(ages()) >= 10)
            self.assertLess(statistics.median(ages()), 50)

        frozen_ms = []
        for fault in signal.SIGKILL, signal.SIGSTOP, signal.SIGKILL:
            expect_fresh()
            self.receiver.send(fault)
            struck = time.monotonic()
            until("the screen is blank", lambda: seen[-1][1] > struck + 0.3 and is_lost(seen[-1][0]))
            last = max(place for place, (picture, _) in enumerate(seen) if not is_lost(picture))
            frozen_ms.append(1000 * (seen[last + 1][1] - seen[last][1]))
            self.receiver.stop(signal.SIGKILL)
            self.receiver.start()
        expect_fresh()
        print(f"the last road stood for {frozen_ms} ms")
        self.assertLess(statistics.median(frozen_ms), 200)

    def test_h264(self) -> None:
        output = f'rtp = "127.0.0.1:{free_port()}"\nsdp = "ahead.sdp"\ncodec = "h264"'
        self.expect_fresh_blank_and_fresh_again("ahead.sdp", "reencode = false", output)

    def test_vp8(self) -> None:
        output = f'rtp = "127.0.0.1:{free_port()}"\nsdp = "ahead.sdp"\ncodec = "vp8"'
        self.expect_fresh_blank_and_fresh_again("ahead.sdp", "reencode = true", output)

    def test_raw_pictures(self) -> None:
        self.expect_fresh_blank_and_fresh_again("ahead.y4m", "reencode = true", RAW)


class Readers(CameraTest):
    def open_pipe(self) -> IO[bytes]:
        pipe = (self.folder / "ahead.y4m").open("rb", buffering=0)
        self.addCleanup(pipe.close)
        self.assertTrue(pipe.readline().startswith(b"YUV4MPEG2 "))
        return pipe

    def read(self, pipe: IO[bytes], count: int = 6 + PICTURE_BYTES) -> bytes:
        data = b""
        while len(data) < count:
            data += pipe.read(count - len(data)) or self.fail("the pipe has ended")
        return data

    def test_each_reader_begins_with_the_header_however_soon_it_follows_another(self) -> None:
        self.start_rtp(Camera(shoot()), "reencode = true")
        os.chmod(self.folder / "ahead.y4m", 0o664)
        for _ in range(20):
            with self.open_pipe() as pipe:
                self.assertTrue(self.read(pipe, 1000).startswith(b"FRAME\n"))
        self.assertEqual((self.folder / "ahead.y4m").stat().st_mode & 0o777, 0o664)

    def test_a_reader_that_stalls_gets_no_old_road(self) -> None:
        self.start_rtp(Camera(shoot()), "reencode = true")
        pipe = self.open_pipe()
        until("the road is shown", lambda: not is_lost(self.read(pipe)[6:]))
        ages: list[float] = []
        while len(ages) < 5:
            time.sleep(0.5)
            if not is_lost(picture := self.read(pipe)[6:]) and not is_narrow(picture):
                ages.append(age_ms(number_of(picture[UNMARKED:]), time.monotonic()))
        self.assertLess(statistics.median(ages), 55)

        while (begun := self.read(pipe, 1000))[6:] == begun[6:7] * 994:  # the lost view is plain at its top
            self.read(pipe, PICTURE_BYTES - 994)
        time.sleep(0.5)
        self.assertEqual(pipe.read(PICTURE_BYTES), b"")
        until("the log says why", lambda: "stalled inside" in self.receiver.log.read_text())
        pipe = self.open_pipe()
        self.assertTrue(self.read(pipe).startswith(b"FRAME\n"))
        time.sleep(0.1)
        self.receiver.stop()
        self.assertTrue(is_lost(self.read(pipe)[6:]))
