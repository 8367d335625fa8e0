#!/usr/bin/env python3
"""The time from RTP into one `sidelink car` to RTP out of another, on loopback, which adds no delay itself.

Each frame is timed from the sending of its last packet to the kernel's stamp on the last packet out.
"""

import argparse
import os
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
os.environ.setdefault("SIDELINK", str(ROOT / "build/release/sidelink"))
sys.path.insert(0, str(ROOT / "tests/programs"))

from fleet import FleetTest, free_port  # noqa: E402

FPS = 30
WARM_UP_FRAMES = 60
SO_TIMESTAMPNS = 35
CLIP_FRAMES = 120
FRAGMENT_BYTES = 1188
NAME_BYTES = 1000

Clip = list[list[bytes]]


def encode(preset: str) -> Clip:
    """The NAL units of each frame of 720p at 4 Mbps. The gateway reads them, so they must be real."""
    command = (
        f"ffmpeg -v error -f lavfi -i testsrc2=s=1280x720:r={FPS} -frames:v {CLIP_FRAMES} -preset {preset}"
        f" -tune zerolatency -b:v 4M -threads 1 -x264-params aud=1:scenecut=0:keyint={FPS} -f h264 -"
    )
    frames: Clip = []
    for unit in subprocess.check_output(command.split()).split(b"\0\0\1")[1:]:
        if unit[0] & 0x1F == 9:
            frames.append([])
        else:
            frames[-1].append(unit.rstrip(b"\0"))
    return frames


def payloads(units: list[bytes]) -> list[bytes]:
    result = []
    for unit in units:
        pieces = [unit[at:at + FRAGMENT_BYTES] for at in range(1, len(unit), FRAGMENT_BYTES)]
        if len(pieces) == 1:
            result.append(unit)
            continue
        for flag, piece in zip([0x80, *[0] * (len(pieces) - 2), 0x40], pieces):
            result.append(bytes([unit[0] & 0xE0 | 28, flag | unit[0] & 0x1F]) + piece)
    return result


def measure(clip: Clip, frames: int, camera_port: int, player: socket.socket) -> dict[int, float]:
    """Milliseconds for each frame that came out."""
    camera = socket.socket(type=socket.SOCK_DGRAM)
    sent: dict[bytes, tuple[int, int]] = {}  # each frame's number and time, by its last bytes
    delays: dict[int, float] = {}
    sequence = 0
    start = time.monotonic()
    for number in range(WARM_UP_FRAMES + frames):
        units = clip[number % len(clip)]
        packets = payloads(units)
        for index, payload in enumerate(packets, 1):
            sequence = (sequence + 1) % 65536
            marker = 0x80 if index == len(packets) else 0
            header = struct.pack("!BBHII", 0x80, marker | 96, sequence, number * 3000, 1)
            sent[units[-1][-NAME_BYTES:]] = number, time.time_ns()
            camera.sendto(header + payload, ("127.0.0.1", camera_port))
        time.sleep(max(0, start + (number + 1) / FPS - time.monotonic()))
        try:
            tail = b""
            while True:
                datagram, stamps, _, _ = player.recvmsg(2000, 64, socket.MSG_DONTWAIT)
                tail = (tail + datagram[14:])[-NAME_BYTES:]
                shown, sent_ns = sent.get(tail, (0, 0))
                if datagram[1] & 0x80 and shown >= WARM_UP_FRAMES:
                    seconds, nanoseconds = struct.unpack("qq", stamps[0][2])
                    delays[shown] = (seconds * 10**9 + nanoseconds - sent_ns) / 1e6
        except BlockingIOError:
            pass
    return delays


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--preset", default="ultrafast", help="of x264; any other uses CABAC")
    options = parser.parse_args()
    frames = options.seconds * FPS
    clip = encode(options.preset)
    camera_port = free_port()
    player = socket.socket(type=socket.SOCK_DGRAM)
    player.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    player.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
    player.bind(("127.0.0.1", 0))
    fleet = FleetTest()
    fleet.setUp()
    try:
        fleet.found_city(cars=2)
        fleet.start_relays()
        video = f'rtp = "127.0.0.1:{camera_port}"\nrtcp = "127.0.0.1:{camera_port}"\nautostart = true'
        video += "\nreencode = false\nrequire_reports = false"
        video += "\ncapture_delay_ms = 0"  # the clip is stamped as it is sent
        output = f'name = "ahead"\nwatch = 1\nrtp = "127.0.0.1:{player.getsockname()[1]}"\ncodec = "h264"'
        fleet.loopback_car(1, f"[video]\n{video}", "site = 0").start()
        fleet.loopback_car(2, f"[[outputs]]\n{output}", "site = 0").start()
        delays = measure(clip, frames, camera_port, player)
    finally:
        fleet.tearDown()
        fleet.doCleanups()
    print(f"{len(delays)} of {frames} frames came out")
    for name, numbers in {"all": list(delays), "key frames": [n for n in delays if n % FPS == 0]}.items():
        ms = sorted(delays[number] for number in numbers)
        print(f"{name}: p50 {ms[len(ms) // 2]:.2f}, p99 {ms[len(ms) * 99 // 100]:.2f}, max {ms[-1]:.2f} ms")


if __name__ == "__main__":
    main()
