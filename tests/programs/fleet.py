"""A small fleet of real `sidelink` processes for one test, driven as the docs tell a user to."""

import json
import os
import re
import signal
import socket
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

SIDELINK = Path(os.environ["SIDELINK"]).resolve()
PATIENCE_S = 30.0

_ports_given: set[int] = set()


def free_port() -> int:
    """An even port that is free for TCP and UDP, below those that the kernel hands out by itself."""
    while True:
        port = 12000 + 2 * (int.from_bytes(os.urandom(2), "big") % 9000)
        with socket.socket() as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp:
            try:
                tcp.bind(("127.0.0.1", port))
                udp.bind(("127.0.0.1", port))
            except OSError:
                continue
        if port not in _ports_given:
            _ports_given.add(port)
            return port


def is_sanitized() -> bool:
    return any(name in SIDELINK.read_bytes() for name in (b"libasan", b"libtsan"))


def until(what: str, probe: Callable[[], object]) -> Any:
    deadline = time.monotonic() + PATIENCE_S
    while not (outcome := probe()):
        if time.monotonic() > deadline:
            raise AssertionError(f"gave up waiting until {what}")
        time.sleep(0.1)
    return outcome


class Member:
    """One car or relay. `prefix` is the command that enters its network namespace, if it has one."""

    def __init__(self, folder: Path, role: str, number: int, settings: str, prefix: Sequence[str]) -> None:
        self.name = f"{role}-{number}"
        self.role = role
        self.prefix = list(prefix)
        self.program = [str(SIDELINK)]
        self.http = f"127.0.0.1:{free_port()}"
        self.config = folder / f"{self.name}.toml"
        self.log = folder / f"{self.name}.log"
        self.config.write_text(
            f'city = "city.toml"\nidentity = "{self.name}.key"\ndata = "data/{self.name}"\n'
            f'http = "{self.http}"\n{settings}\n'
        )
        self.arguments: list[str] = []  # in place of the config file
        self.process: subprocess.Popen[bytes] | None = None

    def start(self) -> "Member":
        with self.log.open("ab") as log:
            arguments = self.arguments or ["--config", str(self.config)]
            command = [*self.prefix, *self.program, self.role, *arguments]
            process = self.process = subprocess.Popen(command, stdout=log, stderr=log)
        until(
            f"{self.name} is up", lambda: process.poll() is not None or self.call("GET", "/health")[0] == 200
        )
        assert process.poll() is None, self.log.read_text()
        return self

    def send(self, number: int) -> None:
        assert self.process
        self.process.send_signal(number)
        if number == signal.SIGSTOP:  # other threads run on until the one that takes the signal has a core
            os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def stop(self, number: int = signal.SIGTERM) -> int:
        assert self.process
        self.send(number)
        return self.process.wait(PATIENCE_S)

    def let_hang(self, folder: Path) -> None:
        """From its next start, files in that folder make its calls hang, as mock_hangs.cpp says."""
        mock = SIDELINK.with_name("mock_hangs.so")
        self.program[:0] = [
            "env", f"LD_PRELOAD={mock}", f"MOCK_HANGS={folder}", "ASAN_OPTIONS=verify_asan_link_order=0"
        ]

    def reload(self, outcome: str = "reloaded") -> None:
        before = self.log.read_text().count(f"] {outcome}")
        self.send(signal.SIGHUP)
        until(f"{self.name} logs: {outcome}", lambda: self.log.read_text().count(f"] {outcome}") > before)

    def call(self, method: str, path: str, body: str = "", header: str = "Accept: */*") -> tuple[int, str]:
        command = [
            "curl",
            "-s",
            "--noproxy",
            "*",
            "-m",
            "20",
            "-w",
            "%{http_code}",
            "-X",
            method,
            "-H",
            header,
        ]
        command += ["-d", body] if body else []
        text = subprocess.run(
            [*self.prefix, *command, self.http + path], capture_output=True, text=True
        ).stdout
        return int(text[-3:]), text[:-3]

    def api(self, method: str, path: str, **body: Any) -> Any:
        code, text = self.call(method, "/v1/" + path, json.dumps(body))
        assert code == 200, text
        return json.loads(text)

    def ready(self) -> bool:
        return self.call("GET", "/ready")[0] == 200

    def metric(self, name: str) -> float:
        found = re.search(
            rf"^(sidelink_{self.role}_)?{re.escape(name)} (\S+)$", self.call("GET", "/metrics")[1], re.M
        )
        assert found, f"{self.name} has no metric {name}"
        return float(found[2])

    def await_more(self, name: str, more: float) -> None:
        target = self.metric(name) + more
        until(f"{self.name}'s {name} reaches {target}", lambda: self.metric(name) >= target)


def move_with_new_handshakes(sender: Member, viewer: Member, relay: Member, site: int) -> None:
    """It shows that their keys work now."""
    before = {name: relay.metric(name) for name in ("attaches_total", "seats_total")}
    # A stall may have sent the stream there already. Only a new one cannot go back to those sessions.
    has_sessions = relay.metric("cars") > 0
    for car in (sender, viewer):
        car.api("PUT", "site", site=site)
    if has_sessions:
        viewer.await_more("frames_received_total", 15)
        sender.api("DELETE", "streaming")
        sender.api("PUT", "streaming")
    until(f"both are at {site}", lambda: all(relay.metric(name) > before[name] for name in before))
    viewer.await_more("frames_received_total", 15)


class FleetTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory())) / "fleet"
        self.members: list[Member] = []
        self.relays: list[Member] = []
        self.direct: dict[int, str] = {}
        self.operator_prefix: list[str] = []
        self.addCleanup(self.kill_members)  # a setUp that fails is followed by no tearDown

    def kill_members(self) -> None:
        for member in self.members:
            if member.process and member.process.poll() is None:
                member.stop(signal.SIGKILL)

    def tearDown(self) -> None:
        self.kill_members()
        for member in self.members:
            if member.log.exists():
                print(f"--- {member.name}\n{member.log.read_text()[-2000:]}")

    def sidelink(self, *words: str, expect: int = 0) -> str:
        cwd = self.folder if self.folder.exists() else None
        done = subprocess.run(
            [*self.operator_prefix, str(SIDELINK), *words],
            cwd=cwd,
            capture_output=True,
            text=True,
            timeout=120,
        )
        self.assertEqual(done.returncode, expect, done.stdout + done.stderr)
        return done.stdout if expect != 2 else done.stderr

    def member(self, role: str, number: int, settings: str = "", prefix: Sequence[str] = ()) -> Member:
        self.members.append(Member(self.folder, role, number, settings, prefix))
        return self.members[-1]

    def found_city(self, cars: int, addresses: Sequence[str] = ()) -> None:
        addresses = addresses or [f"127.0.0.1:{free_port()}" for _ in range(3)]
        self.sidelink("init", str(self.folder), "--cars", str(cars), "--addresses", ",".join(addresses))
        self.direct = {car: f"127.0.0.1:{free_port()}" for car in range(1, cars + 1)}

    def start_relays(self, prefixes: Sequence[Sequence[str]] = ((), (), ())) -> None:
        self.relays = [self.member("relay", site, "", prefix).start() for site, prefix in enumerate(prefixes)]
        until("the relays are ready", lambda: all(relay.ready() for relay in self.relays))

    def loopback_car(self, number: int, tables: str, keys: str = "") -> Member:
        peers = json.dumps([address for car, address in self.direct.items() if car != number])
        return self.member(
            "car", number, f'{keys}\n[direct]\nlisten = "{self.direct[number]}"\npeers = {peers}\n{tables}'
        )

    def billed(self, *filters: str) -> int:
        """The ledger's total, up and down."""
        lines = self.sidelink("ledger", "--format", "csv", *filters).splitlines()
        columns = [lines[0].split(",").index(name) for name in ("up_bytes", "down_bytes")]
        return sum(int(line.split(",")[column]) for line in lines[1:] for column in columns)


GENERATED = '[video]\nsource = "generated"\nautostart = true\n'


def watching(car: int) -> str:
    return f'[[outputs]]\nname = "ahead"\nwatch = {car}\n'
