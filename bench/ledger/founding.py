"""Times a new fleet of real relays in ten metros on this machine, until all are ready and a bill is sure.

python3 bench/ledger/founding.py build/release/sidelink 600
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

METROS = 10
PATIENCE_S = 180


def cpu_and_memory(relay: subprocess.Popen[bytes]) -> tuple[float, float]:
    """In seconds, and in MB with shared pages divided among their users."""
    ticks = Path(f"/proc/{relay.pid}/stat").read_text().split()[13:15]
    memory = Path(f"/proc/{relay.pid}/smaps_rollup").read_text().split("Pss:")[1].split()[0]
    return sum(map(int, ticks)) / 100, int(memory) / 1024


def found(program: Path, count: int, scratch: Path) -> None:
    hosts = [f"127.51.{site // 250}.{site % 250 + 1}" for site in range(count)]
    rows = [f"{site},{host}:7451,{site // METROS / 100},{site % METROS * 9},{site % METROS}"
            for site, host in enumerate(hosts)]
    (scratch / "sites.csv").write_text("\n".join(["id,address,latitude,longitude,metro", *rows]))
    subprocess.run([program, "init", "fleet", "--sites=sites.csv"], cwd=scratch, check=True, capture_output=True)
    folder = scratch / "fleet"
    for site, host in enumerate(hosts):
        config = folder / f"relay-{site}.toml"
        config.write_text(f'{config.read_text()}http = "{host}:7452"\n')

    def time_until(command: str, began: float) -> float:
        while subprocess.run([program, command], cwd=folder, capture_output=True).returncode != 0:
            if time.monotonic() - began > PATIENCE_S or any(relay.poll() is not None for relay in relays):
                sys.exit(f"`sidelink {command}` still fails")
            time.sleep(1)
        return time.monotonic() - began

    relays: list[subprocess.Popen[bytes]] = []
    began = time.monotonic()
    try:
        for site in range(count):
            command = [str(program), "relay", f"relay-{site}.toml"]
            relays.append(subprocess.Popen(command, cwd=folder, stdout=subprocess.DEVNULL))
        ready = time_until("status", began)
        cpu, memory = map(sum, zip(*map(cpu_and_memory, relays)))
        print(f"{count} relays were ready after {ready:.1f} s, with {cpu:.0f} CPU-seconds and {memory:.0f} MB;",
              f"a bill took {time_until('ledger', time.monotonic()):.1f} s")
    finally:
        for relay in relays:
            relay.kill()
        for relay in relays:
            relay.wait()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        found(Path(sys.argv[1]).resolve(), int(sys.argv[2]), Path(name))
