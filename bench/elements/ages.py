#!/usr/bin/env python3
"""The time from capture to screen at 1280 by 720, for each format, through the library and through
GStreamer's elements. Two real cars talk over loopback. Build `sidelink` and `element_ends` first.
"""

import argparse
import itertools
import os
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

FORMATS = {"I420": "yuv420p", "NV12": "nv12", "YUY2": "yuyv422"}
WAYS = [(way, name, way) for name in FORMATS for way in ("library", "element")]
WARM_UP = 30
CAMERA = "[camera]\nfocal = [1, 2]\ncentre = [0.5, 0.5]\nposition = [0, 0, 1]\noutline = [2, 2, 1, 1, 2]"


def measure(build: Path, fleet: Path, way: tuple[str, str, str], pictures: int) -> list[float]:
    sending, name, showing = way
    with ExitStack() as stack:
        for command in ("sidelink car car-2.toml", f"element_ends send {sending} car-1.toml {name} {name}",
                        f"element_ends show {showing} ahead.y4m"):
            program, *words = command.split()
            last = stack.enter_context(subprocess.Popen(
                ["timeout", str(pictures / 15 + 20), str(build / program), *words], cwd=fleet,
                env=os.environ | {"GST_PLUGIN_PATH": str(build / "gstreamer")},
                stdout=subprocess.PIPE if "show" in words else subprocess.DEVNULL))
            stack.callback(last.terminate)
        assert last.stdout
        lines = list(itertools.islice(last.stdout, WARM_UP, WARM_UP + pictures))
    return sorted(int(line) / 1e6 for line in lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path(__file__).resolve().parents[2] / "build/release")
    parser.add_argument("--pictures", type=int, default=300)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--camera", action="store_true", help="frames carry a calibration, for an overlay")
    options = parser.parse_args()
    build = options.build.resolve()
    with tempfile.TemporaryDirectory() as folder:
        fleet = Path(folder, "fleet")
        subprocess.check_output([build / "sidelink", "init", fleet, "--sites", "3", "--cars", "2"])
        output = '[[outputs]]\nname = "ahead"\nwatch = 1\nraw = "ahead.y4m"'
        for car, more in (1, CAMERA * options.camera), (2, output):
            (fleet / f"car-{car}.toml").write_text(
                f'city = "city.toml"\nidentity = "car-{car}.key"\ndata = "data-{car}"\n'
                f'http = "127.0.0.1:{11700 + car}"\n[direct]\nlisten = "127.0.0.1:{11700 + car}"\n'
                f'peers = ["127.0.0.1:{11703 - car}"]\n[cellular]\nrepair = false\n{more}\n')
        for name, pixels in FORMATS.items():
            film = f"-f lavfi -i testsrc2=s=1280x720:r=30 -frames:v 90 -pix_fmt {pixels} -f rawvideo {name}"
            subprocess.run(f"ffmpeg -v error {film}".split(), cwd=fleet, check=True)
        for way in [*WAYS, ("element", "I420", "synchronised")] * options.rounds:
            ages = measure(build, fleet, way, options.pictures)
            median, p99 = ages[len(ages) // 2], ages[len(ages) * 99 // 100]
            print(f"{way[1]} from {way[0]} to {way[2]}: median {median:.2f} ms, p99 {p99:.2f}", flush=True)


if __name__ == "__main__":
    main()
