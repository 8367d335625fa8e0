#!/usr/bin/env python3
"""Measures how well a live camera is told from a dead one, on any footage.

    measure.py --day a.mp4 b.mp4@20 --night c.mp4 --standing d.mp4 --out DIR

Five seconds of each clip, from the second after its @, are filmed by many drawn cameras. Each has a scene,
a sensor's noise, print and an encoder. It is healthy at first, and then freezes, loops or gives old buffers.
Five more in each scene have a noisy link, print that is spread out, blending, sparkles, or a stabiliser.
DIR keeps what the compressing cameras sent, so a second run only judges. It also gets each case's verdicts,
and a picture of its first wrong one. Dimming, wipers, flicker and noise are made up.
"""

import argparse
import random
import subprocess
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cache
from pathlib import Path

WIDTH, HEIGHT = 1280, 720
PICTURE_BYTES = WIDTH * HEIGHT * 3 // 2
HEALTHY, FAULTY = 150, 75
STALE_S = 0.2005
FFMPEG = "ffmpeg -v error -y -threads 1 -filter_threads 1 -filter_complex_threads 1".split()
RAW = ["-pix_fmt", "yuv420p", "-f", "rawvideo"]


def lit_by(light: str, size: str, moves: bool) -> str:
    return (f"[road];nullsrc=s={size}:r=30,format=yuv420p,geq=lum='255*({light})':cb=128:cr=128,"
            f"{'' if moves else 'trim=end_frame=1,'}scale={WIDTH}:{HEIGHT},setsar=1[light];"
            f"[road][light]blend=c0_mode=multiply:shortest={int(moves)}")


HEADLAMPS = lit_by("0.05+0.28*exp(-pow((X/W-0.5)/0.28,2)-pow((Y/H-0.89)/0.27,2))", "160x90", False)
WIPER = lit_by("if(lt(abs(X+Y/3-95-110*cos(N/5.7)),5),0.1,1)", "160x90", True)
DIMMED = HEADLAMPS + ",lutyuv=y=val+14:u=128:v=128"
SCENES = {
    "plain": "",
    "crawl": "",  # at a third of the speed, and of the frame rate
    "wiper": WIPER,
    "flicker": lit_by("0.85+0.15*sin(2*PI*(3*Y/H+N/3))", "2x180", True),
    "dimmed": DIMMED,
    "dimmed-wiper": WIPER + DIMMED,
}
PRINTS = ["none", "none", "clock", "faint", "lines", "large", "ticker", "interlaced", "blended"]


@dataclass
class Case:
    name: str
    light: str
    fps: int
    fault: str
    encoder: str
    kbps: int
    order: list[int]  # which of the sensor's pictures the camera gives
    options: list[str]
    trait: str = "usual"
    verdicts: str = ""

    def is_stale(self, n: int) -> bool:
        return (n - self.order[n]) / self.fps > STALE_S

    def wrong(self, n: int) -> bool:
        return self.is_stale(n) if self.verdicts[n] == "L" else 0.2 * self.fps <= n < self.order_holds()

    def order_holds(self) -> int:
        return len(self.order) - FAULTY

    def camera(self) -> str:
        if not self.kbps:
            return self.encoder
        return "2 to 4 Mbps" if self.kbps >= 2000 else "1 Mbps" if self.kbps == 1000 else "under 1 Mbps"


def print_filter(kind: str, draw: random.Random) -> str:
    def line(words: str, size: int, x: object, y: int, colour: str = "white") -> str:
        return f"drawtext=font=monospace:text='{words}':fontsize={size}:x={x}:y={y}:fontcolor={colour}"

    def counter(every: int = 1) -> str:
        return rf"%{{eif\:mod(floor(n/{every})*{draw.randrange(1001, 9999, 2)},10000)\:d\:4}}"

    clock, size = r"%{pts\:hms}", draw.choice([24, 32, 48])
    x, y = draw.randrange(600), draw.randrange(80, 440)
    two = f"{line(clock, size, x, y)},{line(counter(3), size, 1000 - x, y + 150)}"
    return {
        "none": "null",
        "clock": line(clock, size, x, y),
        "faint": f"{line(counter(5), size, x, y, 'gray')},{line(counter(7), size, 900, y + 120, 'gray')}",
        "lines": ",".join(line(f"{clock} {counter(n + 1)}", size, x, y + n * (size + 8)) for n in range(3)),
        "large": line(counter(), 160, x, y),
        "ticker": line("FRONT 0412 DEPOT WEST 51.5072N 0.1276W " * 12, size, "-5*n", y),
        "interlaced": two + ",phase=t",
        "blended": two + ",tmix=2",
    }[kind]


def spread_print(draw: random.Random) -> str:
    """Lines of digits that lie apart, and fill nearly a quarter of the rows."""
    lines = draw.choice([2, 3, 4, 4, 6, 8])
    size, pitch = round((HEIGHT / 4 / lines - 5) / 0.76), HEIGHT // lines
    colour = draw.choice(["white:borderw=2", "white", "gray"])
    return ",".join(
        rf"drawtext=font=monospace:text='%{{eif\:mod(n*{draw.randrange(10**5, 10**6)},1000000)\:d\:6}}'"
        f":fontsize={size}:x={draw.randrange(800)}:y={n * pitch + draw.randrange(2, pitch - size)}"
        f":fontcolor={colour}" for n in range(lines))


def link_noise(draw: random.Random) -> str:
    """Of 5 to 18 levels. A link of fewer lines than the picture makes it coarse."""
    noise = f"noise=c0s={draw.choice([9, 14, 18, 24, 32])}:c0f=t:c0_seed={draw.randrange(1000)}"
    return draw.choice([noise, noise, f"scale=720:480,{noise},scale={WIDTH}:{HEIGHT}"])


def sparkles(draw: random.Random) -> str:
    """Bright or dark specks, from a few to a few hundred in each picture."""
    across, down = draw.choice([(320, 360), (160, 240), (80, 180), (160, 90)])
    share = draw.choice([10, 20, 40, 60, 100, 300]) / (across * down)
    test, mode = draw.choice([("lt", "lighten")] * 3 + [("gt", "darken")])
    return (f"split[a][b];[b]scale={across}:{down},geq=lum='255*{test}(random(1),{share})':cb=128:cr=128,"
            f"scale={WIDTH}:{HEIGHT},setsar=1[specks];[a]setsar=1[c];[c][specks]blend=c0_mode={mode}")


def stabiliser(draw: random.Random) -> str:
    """Its crop sways by up to 2.5% of the width and turns by up to a degree, a few times in 5 s or in one."""
    def wave(most: float) -> str:
        size, pace, phase = most * draw.uniform(0.1, 1), draw.uniform(0.08, 0.5), draw.random() * 6
        return f"({size:.4f}*sin({pace:.3f}*in+{phase:.2f}))"

    right, down, turn = wave(0.025 * WIDTH), wave(0.015 * WIDTH), wave(0.0175)
    corners = [(x * 0.45 * WIDTH, y * 0.42 * HEIGHT) for y in (-1, 1) for x in (-1, 1)]
    places = (f"x{n}='W/2+{x}+{right}-({y})*{turn}':y{n}='H/2+{y}+{down}+({x})*{turn}'"
              for n, (x, y) in enumerate(corners))
    return f"perspective={':'.join(places)}:eval=frame,{print_filter(draw.choice(PRINTS[:4]), draw)}"


TRAITS: dict[str, Callable[[random.Random], str]] = {
    "noisy link": link_noise,
    "spread print": spread_print,
    "blending": lambda draw: draw.choice(["tmix=2", "phase=t", print_filter("blended", draw)]),
    "sparkles": sparkles,
    "stabiliser": stabiliser,
}
HARD_CAMERAS = [("H.264", 4000)] * 3 + [("H.264", 2000)] * 3
HARD_CAMERAS += [("H.265", 2000), ("MJPEG", 0), ("analogue", 0)]


def encoder_options(encoder: str, kbps: int, draw: random.Random) -> list[str]:
    rate = f"-b:v {kbps}k -maxrate {kbps}k -bufsize {kbps // draw.choice([4, 10])}k -threads 1"
    rate += f" -tune zerolatency -g {draw.choice([15, 30, 30, 60])}"
    return {
        "H.264": f"-c:v libx264 -preset {draw.choice(['ultrafast', 'superfast', 'veryfast'])} {rate} -f h264",
        "H.265": f"-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=none {rate} -f hevc",
        "MJPEG": f"-threads 1 -q:v {draw.choice([4, 8, 12])} -f mjpeg",
    }.get(encoder, " ".join(RAW)).split()


def draw_cases(name: str, light: str, fps: int, healthy: int, draw: random.Random) -> Iterator[Case]:
    other = draw.choice([("H.265", 2000), ("MJPEG", 0), ("direct", 0), ("analogue", 0)])
    cameras = [("H.264", 4000), ("H.264", 2000), ("H.264", draw.choice([1000, 500, 150])), other]
    for trait in ["usual"] * len(cameras) + list(TRAITS):
        encoder, kbps = cameras.pop(0) if cameras else draw.choice(HARD_CAMERAS)
        fault = draw.choice(["freeze"] * 3 + ["loop"] * 4 + ["old buffers"])
        fault = "old buffers" if trait == "blending" else fault
        back = 1 if fault == "freeze" else draw.choice([draw.randrange(2, 33), draw.randrange(33, healthy)])
        tail = [healthy - back + n % back for n in range(FAULTY)]
        if fault == "old buffers":
            tail = [draw.randrange(healthy - 10) for _ in tail]
        printed = draw.choice(PRINTS) if trait == "usual" else trait.replace(" ", "-")
        graph = print_filter(printed, draw) if trait == "usual" else TRAITS[trait](draw)
        graph += ",noise=c0s=4:c0f=t:c0_seed=5" * (encoder == "analogue")  # a cable's, after the fault
        options = ["-vf", graph, *encoder_options(encoder, kbps, draw)]
        yield Case(f"{name}-{encoder}-{kbps}-{fault[:4].strip()}{back}-{printed}", light, fps, fault, encoder,
                   kbps, [*range(healthy), *tail], options, trait)


def expose(clip: str, scene: str, light: str) -> memoryview:
    path, _, start = clip.partition("@")
    graph = (f"settb=1/30,setpts=N,fps=30,scale={WIDTH}:{HEIGHT},setsar=1,format=yuv420p{SCENES[scene]},"
             f"noise=c0s={6 if light == 'dimmed' else 3}:c0f=t")
    command = [*FFMPEG, "-ss", start or "0", "-i", path, "-filter_complex", graph, "-r", "30"]
    return memoryview(subprocess.check_output([*command, "-an", "-frames:v", str(HEALTHY), *RAW, "-"]))


def film(case: Case, sensor: memoryview, to: Path) -> None:
    command = [*FFMPEG, *RAW, "-s", f"{WIDTH}x{HEIGHT}", "-r", str(case.fps), "-i", "-", *case.options]
    pictures = b"".join(sensor[n * PICTURE_BYTES:(n + 1) * PICTURE_BYTES] for n in case.order)
    subprocess.run([*command, f"{to}.part"], input=pictures, check=True)
    Path(f"{to}.part").rename(to)


def judge(case: Case, sent: Path, options: argparse.Namespace) -> None:
    uncompressed = case.options[-1] == RAW[-1]
    reader = [*FFMPEG, "-f", case.options[-1], *["-s", f"{WIDTH}x{HEIGHT}"] * uncompressed, "-i", str(sent)]
    origin = "direct" if case.encoder == "direct" else "uncompressed" if uncompressed else ""
    origin = origin or str(sent.stat().st_size // len(case.order))
    decode = [*reader, "-fps_mode", "passthrough", *RAW, "-"]
    with subprocess.Popen(decode, stdout=subprocess.PIPE) as decoder:
        command = [options.judge, *map(str, (WIDTH, HEIGHT, case.fps, origin, options.restart, options.age))]
        case.verdicts = subprocess.check_output(command, stdin=decoder.stdout, text=True).strip()
    assert len(case.verdicts) == len(case.order), case.name
    picture = Path(f"{sent}.png")
    picture.unlink(missing_ok=True)
    if (first := next(filter(case.wrong, range(len(case.order))), None)) is not None:
        subprocess.run([*reader, "-vf", f"trim=start_frame={first}", "-frames:v", "1", picture], check=True)
    if uncompressed:
        sent.unlink()


def run(options: argparse.Namespace, clip: str, light: str, scene: str) -> list[Case]:
    name = f"{options.seed}-{light}-{Path(clip).name}-{scene}"
    sensor = cache(lambda: expose(clip, scene, light))
    cases = list(draw_cases(name, light, 10 if scene == "crawl" else 30, HEALTHY, random.Random(name)))
    for case in cases:
        if not (sent := options.out / case.name).exists():
            if len(sensor()) < HEALTHY * PICTURE_BYTES:
                raise SystemExit(f"{clip} has under {HEALTHY} pictures")
            film(case, sensor(), sent)
        judge(case, sent, options)
    return cases


def report(cases: list[Case]) -> None:
    rows: dict[str, list[bool]] = defaultdict(list)
    for case in cases:
        stale = [case.wrong(n) for n in range(len(case.order)) if case.is_stale(n)]
        for kind in ("all", case.fault, case.camera(), case.trait):
            rows[f"stale pictures called live: {kind}"] += stale
        rows["faults with over a tenth of their stale pictures called live"] += [10 * sum(stale) > len(stale)]
        healthy = range(round(0.2 * case.fps), case.order_holds())
        camera = case.camera() if case.trait == "usual" else case.trait
        rows[f"healthy pictures not called live: {case.light}, {camera}"] += map(case.wrong, healthy)
    print("| what | count | of | share |\n| --- | ---: | ---: | ---: |")
    for title, wrong in sorted(rows.items()):
        print(f"| {title} | {sum(wrong)} | {len(wrong)} | {sum(wrong) / len(wrong):.2%} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for light in ("day", "night", "standing"):
        parser.add_argument(f"--{light}", nargs="+", default=[], metavar="CLIP")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--judge", default="build/release/liveness_judge")
    parser.add_argument("--restart", type=int, default=0, metavar="PICTURE",
                        help=f"restart the car there; faults begin at {HEALTHY}")
    parser.add_argument("--age", type=int, default=0, metavar="PICTURE",
                        help="leave only sketches of all before it; -1 is a new car's first two minutes")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    options.out.mkdir(parents=True, exist_ok=True)
    takes = [(clip, light, scene) for light in ("night", "day") for clip in getattr(options, light)
             for scene in SCENES if "dimmed" not in scene]
    takes += [(clip, "dimmed", scene) for clip in options.day for scene in SCENES if "dimmed" in scene]
    takes += [(clip, "standing", "plain") for clip in options.standing]
    with ThreadPoolExecutor(options.jobs) as pool:
        cases = [case for some in pool.map(lambda take: run(options, *take), takes) for case in some]
    (options.out / "verdicts.txt").write_text("".join(f"{case.name} {case.verdicts}\n" for case in cases))
    report(cases)


if __name__ == "__main__":
    main()
