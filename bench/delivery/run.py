"""Times `sidelink apply` on a city of real relays on this machine, and counts the bytes that it moves.

    python3 bench/delivery/run.py build/release/sidelink /tmp/fleet --cars 400000 --relays 200

The fleet is made in that folder once, and each run works on a copy.
"""

import argparse
import re
import shutil
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

FIRST_PORT = 31000
FIRST_HTTP_PORT = 31700
CARS_AT_ONCE = 100_000
LOCAL = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def sidelink(program: Path, folder: Path, *words: str) -> None:
    subprocess.run([program, *words], cwd=folder, check=True, stdout=subprocess.DEVNULL)


def make_fleet(program: Path, folder: Path, cars: int, relays: int) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
        rows = [f"{n},127.0.0.1:{FIRST_PORT + n},{n // 15 / 100},{n % 15 / 100}\n" for n in range(relays)]
        Path(scratch, "sites.csv").write_text("id,address,latitude,longitude\n" + "".join(rows))
        sidelink(program, Path(scratch), *"init fleet --sites sites.csv --cars 0 --radio lo".split())
        made = Path(scratch, "fleet")
        for first in range(1, cars + 1, CARS_AT_ONCE):
            sidelink(program, made, "enrol", "car", f"{first}-{min(first + CARS_AT_ONCE - 1, cars)}")
            for key in made.glob("car-*"):
                key.unlink()
        shutil.copytree(made, folder)


def start_relay(program: Path, fleet: Path, site: int) -> subprocess.Popen[bytes]:
    home = fleet.with_name(f"relay-{site}")
    home.mkdir()
    for name in ("city.toml", f"relay-{site}.key"):
        shutil.copy(fleet / name, home)
    (home / "relay.toml").write_text(
        f'city = "city.toml"\nidentity = "relay-{site}.key"\ndata = "data"\n'
        f'http = "127.0.0.1:{FIRST_HTTP_PORT + site}"\nworkers = 0\ncars_max = 2000\n'
    )
    with (home / "log").open("wb") as log:
        return subprocess.Popen([program, "relay", home / "relay.toml"], stdout=log, stderr=log)


def total(metric: str, relays: int) -> float:
    found = 0.0
    for site in range(relays):
        try:
            with LOCAL.open(f"http://127.0.0.1:{FIRST_HTTP_PORT + site}/metrics", timeout=20) as page:
                found += float(re.findall(rf"^sidelink_relay_{metric} (\S+)$", page.read().decode(), re.M)[0])
        except OSError:
            return float("nan")
    return found


def measure(program: Path, fleet: Path, relays: int, name: str, *first: str) -> None:
    before = total("delivery_bytes_total", relays)
    began = time.monotonic()
    if first:
        sidelink(program, fleet, *first)
    signed = time.monotonic()
    said = subprocess.run([program, "apply", "--timeout", "200"], cwd=fleet, capture_output=True, text=True)
    ended = time.monotonic()
    moved = (total("delivery_bytes_total", relays) - before) / 1e6
    outcome = (said.stdout + said.stderr).splitlines()[-2 if said.returncode else -1:]
    print(f"{name}: signing {signed - began:.1f} s, apply {ended - signed:.2f} s, {moved:.2f} MB.", *outcome)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=lambda text: Path(text).resolve())
    parser.add_argument("fleet", type=Path)
    parser.add_argument("--cars", type=int, default=20_000)
    parser.add_argument("--relays", type=int, default=20)
    parser.add_argument("--only-make", action="store_true", help="make the fleet, and stop")
    options = parser.parse_args()
    program, count = options.program, options.relays
    if not options.fleet.exists():
        make_fleet(program, options.fleet, options.cars, count)
    if options.only_make:
        return
    with tempfile.TemporaryDirectory() as scratch:
        fleet = Path(shutil.copytree(options.fleet, Path(scratch, "fleet")))
        relays = [start_relay(program, fleet, site) for site in range(count)]
        try:
            until = time.monotonic() + 15
            while (ready := total("ready", count)) != count and time.monotonic() < until:
                time.sleep(0.5)
            print(f"{ready:.0f} of {count} relays are ready")
            measure(program, fleet, count, "first delivery")
            for repeat in range(1, 4):
                measure(program, fleet, count, "revocation", "revoke", "car", str(repeat))
                (fleet / "settings.toml").write_text(f"budget_percent = {4 + repeat}\n")
                measure(program, fleet, count, "setting")
            measure(program, fleet, count, "renewal", "renew", "--days", "120")
            measure(program, fleet, count, "one new car", "enrol", "car", "0")
        finally:
            for relay in relays:
                relay.kill()
            for relay in relays:
                relay.wait()


if __name__ == "__main__":
    main()
