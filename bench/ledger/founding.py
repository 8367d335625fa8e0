"""Times a new fleet of real relays in ten metros on this machine, until all are ready and a bill is sure.

python3 bench/ledger/founding.py build/release/sidelink 600
"""

import subprocess
import sys
import tempfile
import time
from http.client import HTTPConnection
from pathlib import Path

METROS = 10
PATIENCE_S = 60


def cpu_and_memory(relay: subprocess.Popen[bytes]) -> tuple[float, float]:
    """In seconds, and in MB with shared pages divided among their users."""
    ticks = Path(f"/proc/{relay.pid}/stat").read_text().split()[13:15]
    memory = Path(f"/proc/{relay.pid}/smaps_rollup").read_text().split("Pss:")[1].split()[0]
    return sum(map(int, ticks)) / 100, int(memory) / 1024


def is_ready(host: str) -> bool:
    connection = HTTPConnection(host, 7452, timeout=5)
    try:
        connection.request("GET", "/ready")
        return connection.getresponse().status == 200
    except OSError:
        return False
    finally:
        connection.close()


def found(program: Path, count: int, scratch: Path) -> None:
    hosts = [f"127.51.{site // 250}.{site % 250 + 1}" for site in range(count)]
    rows = [f"{site},{host}:7451,{site // METROS / 100},{site % METROS * 9},{site % METROS}"
            for site, host in enumerate(hosts)]
    (scratch / "sites.csv").write_text("\n".join(["id,address,latitude,longitude,metro", *rows]))
    subprocess.check_output([program, "init", "fleet", "--sites=sites.csv"], cwd=scratch)
    folder = scratch / "fleet"
    for site, host in enumerate(hosts):
        config = folder / f"relay-{site}.toml"
        config.write_text(f'{config.read_text()}http = "{host}:7452"\n')

    relays: list[subprocess.Popen[bytes]] = []
    began = time.monotonic()
    try:
        for site in range(count):
            command = [str(program), "relay", f"relay-{site}.toml"]
            relays.append(subprocess.Popen(command, cwd=folder, stdout=subprocess.DEVNULL))
        for host in hosts:
            while time.monotonic() - began < PATIENCE_S and not is_ready(host):
                time.sleep(0.2)
        took = time.monotonic() - began
        cpu, memory = map(sum, zip(*map(cpu_and_memory, relays)))
        print(f"{count} relays: {took:.1f} s, {cpu:.0f} CPU-seconds, {memory:.0f} MB", flush=True)
        if took >= PATIENCE_S:
            sys.exit("not all of them were ready")
        subprocess.check_output([program, "ledger"], cwd=folder, timeout=PATIENCE_S)
        print(f"a sure bill took {time.monotonic() - began - took:.1f} s more")
    finally:
        for relay in relays:
            relay.kill()
        for relay in relays:
            relay.wait()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        found(Path(sys.argv[1]).resolve(), int(sys.argv[2]), Path(name))
