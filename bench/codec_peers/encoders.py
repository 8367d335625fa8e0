#!/usr/bin/env python3
"""The bytes that stock encoders need for the built-in codec's PSNR, over the whole picture and in its band.

Each has one thread and no look-ahead. x264 has a buffer of one frame, and the others larger ones. None is
told of the band. Figures are geometric means over the clips. Stock times include reading the clip.
"""

import argparse
import json
import math
import re
import statistics
import subprocess
import tempfile
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
FRAMES = 80
SETTLING = 30  # frames that are not scored
RATES = (4, 2, 1)  # Mbps
PEER_RATES = (12, 6, 3, 1.5, 0.75)
FFMPEG = ["ffmpeg", "-nostdin", "-v", "error", "-y", "-threads", "1", "-filter_complex_threads", "1"]

ENCODE = "ffmpeg -nostdin -v error -y -i {clip} -threads 1 -g 9999 -b:v {kbps}k "
X264 = ENCODE + "-c:v libx264 -tune zerolatency,psnr -refs 1 -maxrate {kbps}k -bufsize {frame_kbits}k "
PEERS = {
    **{f"x264 {name}": X264 + f"-preset {name} {{out}}" for name in ("ultrafast", "superfast", "faster")},
    "OpenH264": "gst-launch-1.0 -q filesrc location={clip}.yuv ! rawvideoparse width=1280 height=720 "
                "framerate=30/1 ! openh264enc bitrate={kbps}000 gop-size=9999 rate-control=bitrate "
                "multi-thread=1 adaptive-quantization=false scene-change-detection=false "
                "! h264parse ! matroskamux ! filesink location={out}",
    "VP9 at 8": ENCODE + "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -lag-in-frames 0 -minrate {kbps}k "
                         "-maxrate {kbps}k -bufsize {half_kbits}k {out}",
    "SVT-AV1 at 12": ENCODE + "-c:v libsvtav1 -preset 12 -svtav1-params pred-struct=1:rc=2:lp=1:tune=1 {out}",
}


@dataclass
class Point:
    size: float  # the mean of a frame's bytes
    psnrs: tuple[float, float]  # of the whole picture, and of the band's brightness
    ms: float


def output(*command: object) -> str:
    return subprocess.run([str(word) for word in command], check=True, capture_output=True, text=True).stdout


def psnrs(shown: Sequence[object], clip: Path, band: Sequence[int]) -> tuple[float, float]:
    def mean(crop: str, key: str) -> float:
        each = f"settb=1/30,setpts=N,crop={crop}"
        graph = f"[0]{each}[a];[1]{each}[b];[a][b]psnr=stats_file=-"
        lines = output(*FFMPEG, *shown, "-i", clip, "-lavfi", graph, "-f", "null", "-")
        return statistics.mean(float(value) for value in re.findall(key + r":(\S+)", lines)[SETTLING:])

    return mean("1280:720", "psnr_avg"), mean(f"1280:{band[1]}:0:{band[0]}", "psnr_y")


def run_peer(command: str, kbps: int, clip: Path, band: Sequence[int]) -> Point:
    out = clip.with_name("out.mkv")
    words = [word.format(clip=clip, out=out, kbps=kbps, frame_kbits=kbps // 30, half_kbits=kbps // 2)
             for word in command.split()]
    seconds = output("bash", "-c", 'TIMEFORMAT=%U; { time "$@" &>/dev/null; } 2>&1', "-", *words)
    sizes = output("ffprobe", "-v", "error", "-show_entries", "packet=size", "-of", "csv=p=0", out)
    size = statistics.mean(int(each) for each in re.findall(r"\d+", sizes)[SETTLING:])
    return Point(size, psnrs(["-i", out], clip, band), 1e3 * float(seconds) / FRAMES)


def compare(source: str, options: argparse.Namespace) -> dict[str, list[Point]]:
    path, _, horizon = source.partition("@")
    with tempfile.TemporaryDirectory() as name:
        clip, raw = Path(name, "clip.y4m"), Path(name, "shown.yuv")
        taken = f"framestep={options.age},scale=1280:720:flags=lanczos,setpts=N/30/TB,format=yuv420p"
        output(*FFMPEG, "-i", path, "-vf", taken, "-r", 30, "-frames:v", FRAMES, clip)
        output(*FFMPEG, "-i", clip, f"{clip}.yuv")
        points: dict[str, list[Point]] = {"sidelink": []}
        for mbps in RATES:
            own = json.loads(output(options.program, clip, raw, "--mbps", mbps, "--frames", FRAMES,
                                    "--horizon", horizon or 0.5))
            scores = psnrs(["-f", "rawvideo", "-s", "1280x720", "-i", raw], clip, own["band"])
            points["sidelink"].append(
                Point(statistics.mean(own["sizes"][SETTLING:]), scores, 1e3 * own["seconds"] / FRAMES))
        for codec, command in PEERS.items():
            points[codec] = [run_peer(command, round(1000 * mbps), clip, own["band"]) for mbps in PEER_RATES]
        return points


def size_for(curve: list[Point], kind: int, psnr: float) -> float:
    """Between its two nearest points, or beyond its ends."""
    ordered = sorted(curve, key=lambda point: point.psnrs[kind])
    index = min(max(sum(point.psnrs[kind] < psnr for point in ordered), 1), len(ordered) - 1)
    low, high = ordered[index - 1:index + 1]
    share = (psnr - low.psnrs[kind]) / max(high.psnrs[kind] - low.psnrs[kind], 0.01)
    return low.size * math.pow(high.size / low.size, min(max(share, -1), 2))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("clips", nargs="+", metavar="CLIP[@HORIZON]", help=f"of {FRAMES} x AGE pictures")
    parser.add_argument("--age", type=int, default=1, help="the reference's, in pictures")
    parser.add_argument("--program", default=ROOT / "build/release/codec_round_trip")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    with ThreadPoolExecutor(options.jobs) as pool:
        clips = list(pool.map(lambda clip: compare(clip, options), options.clips))
    rates = ", ".join(map(str, RATES))
    print(f"| encoder | ms a frame | bytes over ours at {rates} Mbps, whole picture | in the band |")
    print("| --- | ---: | --- | --- |")
    for codec in clips[0]:
        usual = [min(clip[codec], key=lambda point: abs(point.size - 4e6 / 240)) for clip in clips]
        cells = [", ".join(
            format(statistics.geometric_mean(
                size_for(clip[codec], kind, clip["sidelink"][rate].psnrs[kind]) / clip["sidelink"][rate].size
                for clip in clips), ".2f") for rate in range(len(RATES))) for kind in (0, 1)]
        print(f"| {codec} | {statistics.mean(point.ms for point in usual):.1f} | {cells[0]} | {cells[1]} |")


if __name__ == "__main__":
    main()
