#!/usr/bin/env python3
"""The time from a V4L2 driver's timestamp, or an RTSP frame's last packet, until the picture is ready for our
encoder. Pictures come from the tests' mock cameras. Build `camera_reader` and `mock_camera` first.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "tests/programs"))

from scripted_camera import CYCLE, RtspCamera, shoot  # noqa: E402

INTERVAL_MS = 33.333333
WARM_UP = 30
V4L2 = {
    "NV12": ("NV12", 1, "-pix_fmt nv12 -f rawvideo"),
    "YUYV": ("YUYV", 2, "-pix_fmt yuyv422 -f rawvideo"),
    "MJPEG": ("MJPG", 0, "-pix_fmt yuvj422p -q 3 -f mjpeg"),
}
RTSP = {
    "H.264": ("H264", "-c:v libx264 -f h264"),
    "H.264-baseline": ("H264", "-c:v libx264 -profile:v baseline -f h264"),
    "H.264-422": ("H264", "-c:v libx264 -pix_fmt yuv422p -f h264"),
    "H.265": ("H265", "-c:v libx265 -f hevc"),
}


def read(build: Path, source: str, pictures: int, height: int,
         **environment: str) -> tuple[list[list[float]], str]:
    command = [str(build / "camera_reader"), source, str(WARM_UP + pictures), str(height)]
    began = time.monotonic()
    patience_s = pictures / 15 + 9
    output = subprocess.check_output(command, env=os.environ | environment, text=True, timeout=patience_s)
    *lines, megabytes = output.splitlines()
    rows = [list(map(float, line.split())) for line in lines]
    return rows[WARM_UP:], f"first picture in {rows[0][0] - began * 1e3:.0f} ms, {megabytes} MB"


def spread(values: list[float]) -> str:
    values.sort()
    return f"{values[len(values) // 2]:.2f} / {values[len(values) * 99 // 100]:.2f}"


def time_v4l2(build: Path, name: str, pictures: int, height: int) -> None:
    code, pixel_bytes, options = V4L2[name]
    width = height * 16 // 9
    with tempfile.TemporaryDirectory() as folder:
        scene = f"-f lavfi -i testsrc2=s={width}x{height},noise=alls=6 -frames:v 1"
        subprocess.run(f"ffmpeg -v error {scene} {options} {folder}/picture".split(), check=True)
        mock = str(build / "mock_camera.so")
        mode = f"{code} {width} {height} {pixel_bytes * width} 0 {folder}"
        rows, more = read(build, "/dev/full", pictures, height, LD_PRELOAD=mock, MOCK_CAMERA=mode)
    report(f"V4L2 {name}", [row[0] % INTERVAL_MS for row in rows], rows, more)


def time_rtsp(build: Path, name: str, pictures: int, height: int) -> None:
    codec, options = RTSP[name]
    camera = RtspCamera(shoot(f"{height * 16 // 9}x{height}", options, "4M"), codec)
    source = f"rtsp://127.0.0.1:{camera.port}/main"
    rows, more = read(build, source, pictures, height)
    camera.close()
    ends: dict[int, list[float]] = {number: [] for number in range(CYCLE)}
    for number, at in camera.last_packets:
        ends[number % CYCLE].append(at * 1e3)
    delays = [row[0] - max(at for at in ends[int(row[3])] if at <= row[0]) for row in rows]
    report(f"RTSP {name}", delays, rows, more)


def report(name: str, delays: list[float], rows: list[list[float]], more: str) -> None:
    waits = [max(delay - row[2], 0) for delay, row in zip(delays, rows)]
    ages = [row[1] for row in rows]
    print(f"{name}: {spread(delays)} ms; less CPU time {spread(waits)}; reckoned age {spread(ages)}; {more}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cameras", nargs="*", default=[*V4L2, *RTSP])
    parser.add_argument("--build", type=Path, default=ROOT / "build/release")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--height", type=int, choices=[540, 720, 1080], default=720)
    options = parser.parse_args()
    print("p50 / p99")
    for name in options.cameras:
        (time_v4l2 if name in V4L2 else time_rtsp)(options.build, name, options.seconds * 30, options.height)


if __name__ == "__main__":
    main()
