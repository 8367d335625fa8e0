#!/usr/bin/env python3
"""Times `sidelink console` on real relays under load, and measures what it costs them.

Run it under `unshare --net`, after `make benchmarks`. It exits 1 if the console's bill is not the ledger's.
"""

import argparse
import json
import re
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from contextlib import closing
from datetime import datetime
from pathlib import Path
from subprocess import DEVNULL
from typing import Any
from urllib.error import URLError

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "ledger"))
from far_fleet import FarFleet  # noqa: E402

BUILD = Path(__file__).resolve().parents[2] / "build/release"
SETTINGS = """price_per_gb = "2.50 EUR"
[[groups]]
name = "trial"
cars = ["1-400000"]
percent = 1
budget_percent = 4
"""
PAGES = ("sites", "month", "cars?order=dearest", "cars?order=worst", "cars?order=dearest&group=trial",
         "cars?release=unknown", "cars?limit=5000", "cars/17", "splits?by=group", "splits?by=site")


def get(path: str) -> Any:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://127.0.0.1:9750{path}") as page:
        body = json.load(page)
    return get(body["next"]) if "reading" in body else body


def timed(path: str) -> float:
    began = time.monotonic()
    get(path)
    return time.monotonic() - began


def await_reading(after: str = "") -> Any:
    while True:
        try:
            if (month := get("/v1/month"))["as_of"] > after:
                return month
        except URLError:
            pass
        time.sleep(0.2)


def cpu_s(fleet: FarFleet) -> tuple[float, float]:
    """The relays' whole CPU time, and that of the threads which answer queries."""
    stats = [Path(f"/proc/{each.pid}/stat").read_text() for each in fleet.relays.values()]
    fields = [each.rsplit(")")[1].split() for each in stats]
    return sum(int(each[11]) + int(each[12]) for each in fields) / 100, fleet.usage()["ledger-query"] / 1e9


def report_load(when: str, fleet: FarFleet, seconds: float, pages: list[str]) -> tuple[float, float]:
    """Gives the relays' cores that were busy, and those of them that answered queries."""
    began, before = time.monotonic(), cpu_s(fleet)
    while time.monotonic() < began + seconds:
        for page in pages:
            get(page)
        time.sleep(5)
    whole, queries = (after - earlier for after, earlier in zip(cpu_s(fleet), before))
    print(f"{seconds:.0f} s {when}: queries took {queries:.2f} of the relays' {whole:.1f} CPU-s", flush=True)
    return whole / (time.monotonic() - began), queries / (time.monotonic() - began)


def measure(fleet: FarFleet, console: "subprocess.Popen[bytes]", seconds: float, others: float) -> None:
    """`others` are the cores that answered queries while there was no console."""
    began, before = time.monotonic(), cpu_s(fleet)
    month = await_reading()
    took, cost = time.monotonic() - began, cpu_s(fleet)[1] - before[1]
    print(f"first reading of {month['cars']} cars: {took:.1f} s, and {cost:.2f} CPU-s of queries", flush=True)
    for page in PAGES:
        times = [timed(f"/v1/{page}") for _ in range(9)]
        print(f"{page:<36} {1e3 * statistics.median(times):6.0f} ms, at worst {1e3 * max(times):.0f}")
    whole, queries = report_load("with a page open", fleet, seconds, ["/v1/sites", "/v1/month"])
    due, as_of = (datetime.fromisoformat(get("/v1/month")[key]) for key in ("next_reading", "as_of"))
    readings, polls = cost / (due - as_of).total_seconds() / whole, max(queries - others, 0) / whole
    print(f"of the relays' work, readings {due - as_of} apart take {readings:.2%}, and polls {polls:.2%}")
    times = [timed(f"/v1/cars/{car}/hours") for car in range(17, 26)]
    print(f"nine cars' hours: {statistics.median(times):.2f} s each, at worst {max(times):.2f}")
    status = Path(f"/proc/{console.pid}/status").read_text()
    print("the console's memory in kB:", *re.findall(r"(VmHWM|VmRSS):\s*(\d+)", status))


def bill_is_right(fleet: FarFleet) -> bool:
    began, page, lines, paged = time.monotonic(), {"next": "/v1/bill?by=car&limit=5000"}, 0, 0
    while page["next"]:
        page = get(page["next"])
        rows: Any = page["rows"]
        lines, paged = lines + len(rows), paged + sum(row["bytes"] for row in rows)
    print(f"a bill of {lines} lines, in pages: {time.monotonic() - began:.1f} s", flush=True)
    command = [str(fleet.program), "ledger", "--by=month", "--format=json", f"--from={page['from']}"]
    return bool(json.loads(subprocess.check_output(command, cwd=fleet.folder))["total"]["bytes"] == paged)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--days", type=Path, help="a backup that `ledger_days` wrote, to begin with")
    parser.add_argument("--sites", type=int, default=3)
    parser.add_argument("--cars", type=int, default=4000, help="in streams at each site")
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--no-bill", action="store_true", help="read no bill of the whole fleet")
    parser.add_argument("--tools", type=Path, default=BUILD)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, closing(FarFleet(
            Path(folder) / "fleet", options.tools / "sidelink", options.tools, options.sites, 3, "", []
    )) as fleet:
        if options.days:
            fleet.restore(options.days.resolve())
        for site in range(options.sites):
            fleet.start(site)
        (fleet.folder / "settings.toml").write_text(SETTINGS)
        for words in ("enrol reader 1", "status", "apply"):
            while subprocess.call([fleet.program, *words.split()], cwd=fleet.folder, stdout=DEVNULL):
                time.sleep(1)
        if options.cars:
            seconds = 600 if options.no_bill else 2 * options.seconds + 120
            fleet.drive(range(options.sites), options.cars, seconds)
        _, others = report_load("with no console", fleet, options.seconds, [])
        with subprocess.Popen([fleet.program, "console"], cwd=fleet.folder) as console:
            try:
                measure(fleet, console, options.seconds, others)
                if options.no_bill:
                    return 0
                print(f"today's streams by their senders: {timed('/v1/senders'):.1f} s")
                fleet.await_cars()
                time.sleep(5)
                return 0 if bill_is_right(fleet) else 1
            finally:
                console.terminate()


if __name__ == "__main__":
    sys.exit(main())
