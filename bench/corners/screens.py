#!/usr/bin/env python3
"""Measures on a screen's pixels, between real cars over loopback: the gap at a change of camera, the
wait for the car ahead, and how often H.264 that is passed through flashes while its radio comes and goes.
Build with `make` first.
"""

import argparse
import itertools
import json
import math
import os
import re
import socket
import statistics
import subprocess
import sys
import threading
import time
import urllib.request
from bisect import bisect_left
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from tempfile import TemporaryDirectory

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "tests/programs"))
import scripted_camera  # noqa: E402

SMALL = (160, 90)  # Screens are read at this size.
AREA = SMALL[0] * SMALL[1]
LUMINANCE = [((max(level - 16, 0) / 219 + 0.055) / 1.055) ** 2.4 for level in range(256)]
PORT = 29800
Seen = list[tuple[float, bytes]]


class Street:
    def __init__(self, build: Path, stack: ExitStack) -> None:
        self._stack = stack
        self._environment = os.environ | {"GST_PLUGIN_PATH": str(build / "gstreamer"),
                                          "PATH": f"{build}:{os.environ['PATH']}"}
        self.folder = Path(stack.enter_context(TemporaryDirectory()))
        self.start("sidelink init . --sites 3 --cars 3").wait()

    def start(self, command: str) -> "subprocess.Popen[bytes]":
        process = self._stack.enter_context(subprocess.Popen(
            command.split(), cwd=self.folder, env=self._environment, stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL))
        self._stack.callback(process.kill)
        return process

    def configure(self, car: int, peers: list[int], tables: str) -> str:
        addresses = json.dumps([f"127.0.0.1:{PORT + peer}" for peer in peers])
        (self.folder / f"car-{car}.toml").write_text(
            f'city = "city.toml"\nidentity = "car-{car}.key"\ndata = "data/{car}"\n'
            f'http = "127.0.0.1:{PORT + car}"\n[cellular]\nrepair = false\n'
            f'[direct]\nlisten = "127.0.0.1:{PORT + car}"\npeers = {addresses}\n{tables}')
        return f"car-{car}.toml"

    def watch(self, source: str) -> Seen:
        """Each picture that a pipeline gives, or sidelink-play for an SDP file, with its time."""
        caps = f"video/x-raw,format=I420,width={SMALL[0]},height={SMALL[1]}"
        sink = f"{caps}!fdsink"
        screen = self.start(f"{ROOT}/packaging/sidelink-play {source} {sink}" if source.endswith(".sdp") else
                            f"gst-launch-1.0 -q {source} ! videoscale ! {sink} sync=false").stdout
        seen: Seen = []

        def read() -> None:
            with suppress(ValueError):  # It is closed at the end.
                while screen and len(picture := screen.read(AREA * 3 // 2)) > AREA:
                    seen.append((time.monotonic(), picture))

        threading.Thread(target=read, daemon=True).start()
        return seen


def put(car: int, path: str, method: str = "PUT", **body: object) -> None:
    request = urllib.request.Request(f"http://127.0.0.1:{PORT + car}/v1/{path}", json.dumps(body).encode(),
                                     method=method)
    urllib.request.urlopen(request).close()


def whose(picture: bytes) -> str:
    """One camera sees green and the other red. A notice is neither."""
    blue, red = (picture[plane + AREA // 8] for plane in (AREA, AREA * 5 // 4))
    name = "green" if blue < 100 and red < 100 else "red" if red > 180 else "notice"
    return name if name == "notice" or picture[AREA] > 160 and picture[AREA * 5 // 4] > 136 else "unlabelled"


def measure_changes(street: Street, count: int, output: str) -> None:
    for car, heading, colour in (1, 90, "00ff00"), (2, 270, "ff0000"):
        config = street.configure(car, [3], "[video]\nfloor_percent = 0\n[roadside]\nlatitude = 48.0\n"
                                  f"longitude = 11.0\nheading = {heading}\n")
        street.start(f"gst-launch-1.0 videotestsrc is-live=true pattern=snow foreground-color=0xff{colour}"
                     f" background-color=0xff{colour.replace('ff', 'b0')} ! video/x-raw,width=320,height=180"
                     f" ! sidelinksink config={config}")
    keys = 'raw = "view.y4m"' if output == "raw" else f'rtp = "127.0.0.1:{PORT + 10}"\ncodec = "vp8"'
    config = street.configure(3, [1, 2], f'[[outputs]]\nname = "dash"\nwatch = "corner"\n{keys}')
    street.start(f"sidelink car {config}")
    time.sleep(3)
    seen = street.watch("sidelinksrc raw=view.y4m" if output == "raw" else player("VP8", "vp8dec"))
    for step in range(25 * (count + 1)):
        put(3, "position", latitude=47.99985, longitude=11.0, heading=0, speed=0 if step else 9, accuracy=0.5,
            time_ms=time.time() * 1000)
        if step % 25 == 0:
            put(3, "intent", turn=("left", "right")[step // 25 % 2])
        time.sleep(0.1)
    shown = list(itertools.dropwhile(lambda each: each[1] == "notice", [(at, whose(p)) for at, p in seen]))
    roads = [each for each in shown if each[1] != "notice"]
    gaps = sorted(1000 * (b[0] - a[0]) for a, b in itertools.pairwise(roads) if a[1] != b[1])
    usual = statistics.median(1000 * (b[0] - a[0]) for a, b in itertools.pairwise(roads))
    bare = sum(name == "unlabelled" for _, name in shown)
    print(f"{output}: {len(gaps)} changes, with gaps of {statistics.median(gaps):.0f} ms at the median and"
          f" {gaps[-1]:.0f} at most, where pictures come every {usual:.0f}. Of {len(shown)} pictures,"
          f" {len(shown) - len(roads)} were notices, and {bare} had no banner")


def measure_wishes(street: Street, count: int) -> None:
    """From the wish to the first picture, behind a car that has been heard for long, and sends only then."""
    camera = street.configure(1, [2], '[video]\nsource = "road"\nautostart = true\n')
    own = street.configure(2, [1], '[[outputs]]\nname = "dash"\nraw = "view.y4m"')
    for config in camera, own:
        street.start(f"sidelink car {config}")
    time.sleep(3)
    seen, began, waits = street.watch("sidelinksrc raw=view.y4m"), time.time(), []

    def drive(steps: int) -> None:
        for _, (car, ahead) in itertools.product(range(steps), ((1, 25), (2, 0))):
            east = ahead + 9 * ((now := time.time()) - began)
            put(car, "position", latitude=0, longitude=east / 111_320, heading=90, speed=9, accuracy=0.5,
                time_ms=now * 1000)
            time.sleep(0.05)

    drive(40)
    for trial in range(count):
        assert seen[-1][1][0] == seen[-1][1][AREA - 1], "it must be a notice, whose corners are alike"
        wished = time.monotonic()
        put(2, "watching/ahead", output="dash")
        drive(10)
        roads = (at for at, picture in seen if at > wished and picture[0] != picture[AREA - 1])
        waits.append(1000 * (next(roads, math.inf) - wished))
        put(2, "watching/ahead", "DELETE")
        drive(10 + trial % 7)
    waits.sort()
    print(f"{count} wishes: the first picture came after {statistics.median(waits):.0f} ms at the median,"
          f" {waits[math.ceil(0.95 * count) - 1]:.0f} at p95 and {waits[-1]:.0f} at most")


def player(encoding: str, decoder: str) -> str:
    caps = f"application/x-rtp,media=video,clock-rate=90000,encoding-name={encoding}"
    return (f"udpsrc port={PORT + 10} address=127.0.0.1 buffer-size=4000000 caps={caps}"
            f" ! rtp{encoding.lower()}depay ! {decoder}")


def carry(stack: ExitStack, port: int, to: int, passes: Callable[[], bool]) -> None:
    link = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
    link.bind(("127.0.0.1", PORT + port))

    def forward() -> None:
        while (datagram := link.recv(2000)) and link.fileno() >= 0:
            if len(datagram) < 600 or passes():  # Only video is lost.
                link.sendto(datagram, ("127.0.0.1", PORT + to))

    threading.Thread(target=forward, daemon=True).start()


def turns_of(pictures: Seen, pixel: int) -> list[float]:
    """The times at which its luminance has gone 0.1 the other way. WCAG's flash is two of those."""
    turns, extreme, way = [], LUMINANCE[pictures[0][1][pixel]], 0.0
    for at, picture in pictures:
        change = LUMINANCE[picture[pixel]] - extreme
        if change * way <= 0 and abs(change) >= 0.1:
            turns.append(at)
            way = change
        if change * way > 0:
            extreme += change
    return turns


def flashes_of(pictures: Seen) -> float:
    """The most in any second, over a quarter of any third of the screen each way."""
    columns, rows = SMALL[0] // 4, SMALL[1] // 3
    turns = {(x, y): turns_of(pictures, 3 * y * SMALL[0] + 4 * x)
             for x in range(columns) for y in range(rows)}
    most = 0
    for start, _ in pictures:
        counts = {at: bisect_left(its, start + 1) - bisect_left(its, start) for at, its in turns.items()}
        for left, top in itertools.product(range(0, columns * 2 // 3 + 1, 2), range(0, rows * 2 // 3 + 1, 2)):
            third = sorted(counts[left + x, top + y] for x in range(columns // 3) for y in range(rows // 3))
            most = max(most, third[len(third) * 3 // 4])
    return most / 2


def film_of(clip: Path) -> scripted_camera.Film:
    """Every sixth frame is a key frame. A film that came round again would be taken for a frozen camera's."""
    scripted_camera.CYCLE = 480
    stream = subprocess.check_output(["ffmpeg", "-v", "error", "-i", str(clip), *(
        f"-vf scale=1280:720 -frames:v {scripted_camera.CYCLE} -c:v libx264 -preset ultrafast -threads 1"
        " -tune zerolatency -b:v 2M -g 6 -x264-params aud=1:scenecut=0 -f h264 -").split()])
    return [[part for unit in frame.split(b"\0\0\1")[1:]
             for part in scripted_camera.fragments(unit.rstrip(b"\0"), False)]
            for frame in stream.split(b"\0\0\1\x09")[1:]]


def measure_flashes(street: Street, stack: ExitStack, clip: Path, ours: bool) -> None:
    film = film_of(clip)
    troubled = time.monotonic() + 6
    carry(stack, 5, 2, lambda: (now := time.monotonic()) < troubled or now * 30 % 6 < 1)  # only key frames
    camera = (f'[video]\nrtp = "127.0.0.1:{PORT + 11}"\nreencode = false\n'
              "capture_delay_ms = 2\nautostart = true\n")
    street.start(f"sidelink car {street.configure(1, [5], camera)}")
    output = f'[[outputs]]\nname = "dash"\nwatch = 1\nrtp = "127.0.0.1:{PORT + 10}"\ncodec = "h264"'
    config = street.configure(2, [1], output + '\nsdp = "dash.sdp"')
    street.start(f"sidelink car {config}")
    seen = street.watch("dash.sdp" if ours else player("H264", "avdec_h264 max-threads=1"))
    time.sleep(1)
    lens = stack.enter_context(closing(scripted_camera.Camera(film)))
    lens.send_to(PORT + 11)
    time.sleep(15)
    pictures = [each for each in seen if each[0] > troubled]
    is_notice = [(at, len(set(picture[:SMALL[0]])) == 1 and picture[AREA * 5 // 4] > 134)
                 for at, picture in pictures]
    returns = [b[0] for a, b in itertools.pairwise(is_notice) if a[1] and not b[1]]
    most = max((sum(at <= other < at + 1 for other in returns) for at in returns), default=0)
    with urllib.request.urlopen(f"http://127.0.0.1:{PORT + 2}/metrics") as page:
        counts = dict(re.findall(r"(?m)^sidelink_car_frames_(\w+)_total (\d+)", page.read().decode()))
    print(f"The road came back {len(returns)} times, and {most} in its worst second. The screen flashed"
          f" {flashes_of(pictures):g} times in its worst second. Of {counts['received']} frames that came,"
          f" {counts['shown']} were shown and {counts['late']} were late.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=ROOT / "build/release")
    parser.add_argument("--changes", type=int, default=20)
    parser.add_argument("--wishes", type=int, help="measure so many of those instead")
    parser.add_argument("--flashes", type=Path, metavar="CLIP",
                        help="measure those, on 16 s of a day's drive")
    parser.add_argument("--sidelink-play", action="store_true", help="through that, and not a stock pipeline")
    options = parser.parse_args()
    for output in ("rtp",) if options.flashes or options.wishes else ("raw", "rtp"):
        with ExitStack() as stack:
            street = Street(options.build.resolve(), stack)
            if options.flashes:
                measure_flashes(street, stack, options.flashes, options.sidelink_play)
            elif options.wishes:
                measure_wishes(street, options.wishes)
            else:
                measure_changes(street, options.changes, output)


if __name__ == "__main__":
    main()
