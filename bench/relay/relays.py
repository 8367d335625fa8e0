"""Starts and stops the relays under test. Each is on loopback, with all its threads pinned to one core."""

import json
import os
import re
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from run_folder import run_folder  # noqa: E402

BUILD = Path(__file__).resolve().parents[2] / "build"
LOAD = BUILD / "release/relay_load"
SITES = 5  # as many as a ledger entry has homes

COTURN_OPTIONS = """-n --listening-ip=127.0.0.1 --relay-ip=127.0.0.1 --relay-threads=0 --no-auth
    --no-cli --no-tcp --no-tcp-relay --no-tls --no-dtls --no-rfc5780 --no-multicast-peers
    --allow-loopback-peers --denied-peer-ip=0.0.0.0-126.255.255.255 --denied-peer-ip=128.0.0.0-255.255.255.255
    --log-file=stdout --pidfile=coturn.pid --userdb=coturn.db""".split()


@dataclass
class Relay:
    pid: int
    ports: list[int]  # the first is its own, and the rest are those of the other sites
    folder: Path
    load: Path  # the generator that speaks its version of the wire

    def memory_peak_mb(self) -> float:
        status = Path(f"/proc/{self.pid}/status").read_text()
        return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) * 1024 / 1e6


def free_ports(count: int) -> list[int]:
    """Free for both TCP and UDP."""
    ports: list[int] = []
    with ExitStack() as stack:
        while len(ports) < count:
            address = stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()
            with socket.socket(type=socket.SOCK_DGRAM) as probe, suppress(OSError):
                probe.bind(address)
                ports.append(address[1])
    return ports


@contextmanager
def process(command: list[str], folder: Path, cores: set[int]) -> Iterator[int]:
    pinned = ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]
    with tempfile.TemporaryFile("w+") as log:
        with subprocess.Popen(pinned, cwd=folder, stdout=log, stderr=log) as child:
            try:
                yield child.pid
            finally:
                died = child.poll() is not None
                child.kill()
                if died:
                    log.seek(0)
                    raise SystemExit(f"{command[0]} stopped by itself:\n{log.read()[-2000:]}")


def sidelink_commands(program: Path, folder: Path, ports: list[int]) -> list[list[str]]:
    addresses = ",".join(f"127.0.0.1:{port}" for port in ports)
    init = [str(program), "init", str(folder), "--addresses", addresses]
    subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
    configs = [folder / f"relay-{site}.toml" for site in range(SITES)]
    for config, port in zip(configs, free_ports(SITES)):
        http = json.dumps(f"127.0.0.1:{port}")
        config.write_text(re.sub(r"(?m)^http = .*", f"http = {http}", config.read_text()))
    return [[str(program), "relay", str(config)] for config in configs]


@contextmanager
def start(kind: str, core: int, sidelink: Path, load: Path = LOAD) -> Iterator[Relay]:
    """A fresh relay of that kind. sidelink's comes with the other homes of its ledger, on other cores."""
    with ExitStack() as stack:
        # Not in /tmp, which may be in memory: the ledger's syncs must reach a disk.
        folder = Path(stack.enter_context(run_folder(BUILD)))
        ports = free_ports(SITES)
        if kind == "sidelink":
            commands = sidelink_commands(sidelink, folder, ports)
        elif kind == "coturn":
            program = BUILD / "tools/coturn/usr/bin/turnserver"
            commands = [[str(program), f"--listening-port={ports[0]}", *COTURN_OPTIONS]]
        else:
            commands = [[str(LOAD), "--forward", f"--port={ports[0]}"]]
        pid = stack.enter_context(process(commands[0], folder, {core}))
        for command in commands[1:]:
            stack.enter_context(process(command, folder, os.sched_getaffinity(0)))
        time.sleep(1)
        yield Relay(pid, ports, folder, load)
