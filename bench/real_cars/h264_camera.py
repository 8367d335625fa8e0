#!/usr/bin/env python3
"""Compares passing a camera's H.264 through with encoding it again, on real cars and the simulator's links.

The camera is GStreamer's x264, with a key frame each second. It either obeys requests for more or never hears
them. Every run of a seed meets the same losses. It needs what drive.py needs, and GStreamer.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path

from drive import BUILD, ROOT, Drive, Fleet, car_config, develop
from isolated import namespace_prefix

CAMERA = (
    "gst-launch-1.0 rtpbin name=bin rtp-profile=avpf multifilesrc location={film}-%03d loop=true"
    " ! rawvideoparse format=nv12 width=1280 height=720 framerate=30/1 ! clocksync"
    " ! x264enc tune=zerolatency speed-preset=ultrafast threads=1 bitrate=4000 vbv-buf-capacity=100"
    " key-int-max=30 ! rtph264pay config-interval=-1 ! bin.send_rtp_sink_0 bin.send_rtp_src_0"
    " ! udpsink host=127.0.0.1 port=5004 sync=false async=false"
    " bin.send_rtcp_src_0 ! udpsink host=127.0.0.1 port=5004 sync=false async=false"
    " udpsrc address=127.0.0.1 port={rtcp} ! bin.recv_rtcp_sink_0"
)
PLAYER = 'rtp = "127.0.0.1:6004"\ncodec = "{}"'

# Whether the sender encodes again, whether the camera obeys, and the receiver's output.
WAYS = {
    "passed through, camera ignores": (False, False, PLAYER.format("h264")),
    "passed through, camera obeys": (False, True, PLAYER.format("h264")),
    "encoded again, camera ignores": (True, False, PLAYER.format("vp8")),
    "encoded again, camera obeys": (True, True, PLAYER.format("vp8")),
}


def frames_shown(host: str) -> float:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    metrics = opener.open(f"http://{host}:9800/metrics").read().decode()
    found = re.search(r"(?m)^\w+frames_shown_total (\S+)", metrics)
    assert found
    return float(found[1])


def run(drive: Drive, reencode: bool, obeys: bool, output: str) -> float:
    """Gives the share of the camera's frames that the player was not sent."""
    others, street, *cores = sorted(os.sched_getaffinity(0))
    video = f'rtp = "127.0.0.1:5004"\nrtcp = "127.0.0.1:5007"\nreencode = {json.dumps(reencode)}'
    with ExitStack() as stack:
        fleet = Fleet(drive, stack, iter(()))
        fleet.start_city(2, [others])
        for car, lines in ((1, video), (2, output)):
            config = car_config(drive, car, f"127.1.0.{car}", 0, {}, 1)
            (fleet.folder / f"car-{car}.toml").write_text(re.sub(r"(?m)^(source|raw) = .*", lines, config))
            fleet.start(f"car-{car}", [drive.options.program, "car", f"car-{car}.toml"], cores[car - 1::2])
        camera = CAMERA.format(film=drive.film.split(" ", 3)[3], rtcp=5007 if obeys else 5009)
        fleet.start("camera", camera.split(), [others])
        time.sleep(3)  # for the cars to start, and to learn the timing of the camera
        orders = {"scenario": str(drive.scenario), "seed": drive.seed, "film": drive.film, "core": street,
                  "convoys": [{"phase_ns": 0, "displays": []}]}
        subprocess.run([BUILD / "real_street", json.dumps(orders)], check=True, stdout=subprocess.DEVNULL)
        fleet.check()
        shown = frames_shown("127.1.0.2")
    # The street goes on for a moment after its last frame.
    return 1 - shown / (30 * (float(drive.options.duration) + 0.2))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("clip", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[7001, 7002, 7003])
    parser.add_argument("--duration", type=float, default=60, help="seconds")
    parser.add_argument("--program", type=lambda text: Path(text).resolve(), default=BUILD / "sidelink")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    parser.set_defaults(size=(1280, 720), horizon=0.57)
    options = parser.parse_args()
    if not options.isolated:
        prefix = namespace_prefix() or sys.exit("cannot make a network namespace, which the fixed ports need")
        return subprocess.call([*prefix, sys.executable, "-B", *sys.argv, "--isolated"])
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        text = (ROOT / "scenarios/real-street.toml").read_text()
        scenario = folder / "scenario.toml"
        scenario.write_text(re.sub(r"(?m)^duration_s = .*", f"duration_s = {options.duration}", text))
        film = develop(options, options.clip, folder / "film", False)
        # A file for each picture, so that looping does not stall the camera.
        subprocess.run(f"split -d -a3 -b{1280 * 720 * 3 // 2} film film-".split(), cwd=folder, check=True)
        drives = [Drive(options, folder, scenario, film, seed, "on") for seed in options.seeds]
        for way, settings in WAYS.items():
            missed = [run(drive, *settings) for drive in drives]
            print(f"{way}: missed {100 * sum(missed) / len(missed):.1f}%", flush=True)
    return 0


if __name__ == "__main__":
    sys.exit(main())
