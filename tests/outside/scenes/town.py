"""A fleet on one loopback: real relays and cars, whose links all pass through our meter."""

import gc
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from .. import dates, machine, video
from .links import AERIAL_PORTS, HOST, MAST_PORTS, MODEM_PORTS, RADIO_PORTS, RELAY_PORTS, Links

_RELAY_HTTP_PORTS, _CAR_HTTP_PORTS = 9500, 9600
_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))

Event = tuple[float, Callable[[], object]]


class Status(NamedTuple):
    """A car's words on why its stream, or the one that it watches, has no video."""

    at: float
    car: int
    trouble: str
    reason: str


class Member:
    """A car or a relay, with a wall clock of its own. `exits` has the code of each exit that was no kill."""

    def __init__(self, program: str, fleet: Path, role: str, number: int) -> None:
        self.name, self.number = f"{role}-{number}", number
        self.data = fleet / "data" / self.name
        self.wall_clock = dates.WallClock(fleet, self.name)
        self.prefix = self.wall_clock.prefix
        self.exits: list[int] = []
        self._port = (_CAR_HTTP_PORTS if role == "car" else _RELAY_HTTP_PORTS) + number
        self._config = fleet / f"{self.name}.toml"
        self._command = [program, role, str(self._config)]
        self._process: "subprocess.Popen[bytes] | None" = None

    def configure(self, settings: str) -> None:
        self._config.write_text(f'identity = "{self.name}.key"\ndata = "{self.data}"\n'
                                f'http = "{HOST}:{self._port}"\n{settings}')

    def start(self) -> None:
        self._process = machine.spawn(self.prefix + self._command, self._config.with_suffix(".log"))

    def await_answer(self, path: str) -> None:
        """Its threads then get a real-time priority, if that can be had."""
        assert self._process
        deadline = time.monotonic() + 60
        while self._process.poll() is None and time.monotonic() < deadline:
            with suppress(OSError):
                self.ask("GET", path)
                machine.promote(self._process.pid)
                return
            time.sleep(0.05)
        raise RuntimeError(f"{self.name} gave no good answer to {path}; its log is beside {self._config}")

    def ask(self, method: str, path: str, body: object = None) -> bytes:
        request = urllib.request.Request(f"http://{HOST}:{self._port}{path}", method=method,
                                         data=json.dumps(body).encode() if body else None)
        with _OPENER.open(request, timeout=10) as answer:
            return bytes(answer.read())

    def status(self, clock: machine.Clock) -> Status:
        status = json.loads(self.ask("GET", "/v1/status"))
        return Status(clock.now(), self.number, (status["streaming"] or {}).get("trouble") or "",
                      "".join(watch["reason"] or "" for watch in status["watching"]))

    def signal(self, number: signal.Signals) -> None:
        assert self._process
        self._process.send_signal(number)

    def copy_disk(self, name: str) -> None:
        """A running member is paused meanwhile, so that the copy is of one moment."""
        copy = self.data.with_suffix(f".{name}")
        shutil.rmtree(copy, ignore_errors=True)
        if self._process:
            self.signal(signal.SIGSTOP)
            os.waitid(os.P_PID, self._process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        shutil.copytree(self.data, copy)
        if self._process:
            self.signal(signal.SIGCONT)

    def put_back(self, name: str) -> None:
        """The disk is left empty if there is no such copy."""
        shutil.rmtree(self.data, ignore_errors=True)
        if (copy := self.data.with_suffix(f".{name}")).exists():
            shutil.copytree(copy, self.data)

    def wait(self) -> None:
        assert self._process
        code, self._process = self._process.wait(20), None
        if code != -signal.SIGKILL:
            self.exits.append(code)

    def stop(self, kill: bool = False) -> None:
        if self._process:
            self.signal(signal.SIGKILL if kill else signal.SIGTERM)
            self.wait()


class Town:
    """Its relays are running and ready. Its cars wait for `set_up_car` and `start_cars`."""

    def __init__(self, program: str, fleet: Path, sites: int, ranges: list[list[int]]) -> None:
        self.program, self.fleet = program, fleet
        cars = [car for cars in ranges for car in cars]
        subprocess.run([program, "init", str(fleet), "--sites", str(sites), "--cars", str(max(cars)),
                        "--addresses", f"{HOST}:{RELAY_PORTS}", "--days", "3650"],
                       check=True, stdout=subprocess.DEVNULL)
        dates.compile_into(fleet)
        (fleet / "city-of-cars.toml").write_text(re.sub(
            r'(?m)^(address = ".*:)(\d+)', lambda line: f"{line[1]}{int(line[2]) - RELAY_PORTS + MAST_PORTS}",
            (fleet / "city.toml").read_text()))
        self.relays = [Member(program, fleet, "relay", site) for site in range(sites)]
        self.cars = {car: Member(program, fleet, "car", car) for car in cars}
        self.clock = machine.Clock(time.time())
        self.links = Links(ranges, sites, self.clock)
        self.displays: dict[int, socket.socket] = {}

    def set_up_car(self, car: int, site: int, tables: str, direct: str = "") -> None:
        self.cars[car].configure(
            f'city = "city-of-cars.toml"\nsite = {site}\n[cellular]\nlisten = "{HOST}:{MODEM_PORTS + car}"\n'
            f'[direct]\nlisten = "{HOST}:{RADIO_PORTS + car}"\npeers = ["{HOST}:{AERIAL_PORTS + car}"]\n'
            f"{direct}\n{tables}")

    def add_display(self, car: int) -> str:
        """Returns its address for the car's config, so that it listens before the car can send to it.

        One that began to listen later could get the tail of a picture without its head.
        """
        port = video.DISPLAY_PORT + 2 * car
        self.displays[car] = machine.stamped_socket((HOST, port))
        return f"{HOST}:{port}"

    def close(self) -> None:
        self.links.close()
        for display in self.displays.values():
            display.close()

    def start_cars(self, cars: list[int]) -> None:
        for car in cars:
            self.cars[car].start()
        for car in cars:
            self.cars[car].await_answer("/v1/status")

    def act(self, events: list[Event], stop: float, cars: list[int] | None = None) -> list[Status]:
        """Does each thing at its time, and meanwhile asks those cars for their status."""
        statuses = []
        for at, action in [*sorted(events, key=lambda event: event[0]), (stop, lambda: None)]:
            statuses += self.poll_until(at, cars) if cars else []
            self.clock.sleep_until(at)
            action()
        return statuses

    def start_relays(self) -> None:
        for relay in self.relays:
            relay.configure('city = "city.toml"\n')
            relay.start()
        for relay in self.relays:
            relay.await_answer("/ready")

    @contextmanager
    def in_real_time(self) -> Iterator[None]:
        """The links wait whenever this thread holds the interpreter, so it must not be kept waiting itself.

        A member that it starts meanwhile inherits the priority.
        """
        machine.prioritise(machine.PRODUCT_PRIORITY)
        try:
            yield
        finally:
            machine.stop_prioritising()

    def poll_until(self, stop: float, cars: list[int] | None = None) -> list[Status]:
        statuses = []
        while (now := self.clock.now()) < stop:
            statuses += [self.cars[car].status(self.clock) for car in cars or self.cars]
            self.clock.sleep_until(min(stop, now + 0.25))
        return statuses

    def bad_exits(self) -> list[str]:
        return [f"{member.name} exited with {code}" for member in (*self.relays, *self.cars.values())
                for code in member.exits if code != 0]


@contextmanager
def founded(program: str, folder: Path, sites: int, ranges: list[list[int]]) -> Iterator[Town]:
    """Root gets a network namespace, so that the town's ports meet no other run's."""
    # The links' thread must not wait long for the interpreter, nor for its garbage collector.
    sys.setswitchinterval(0.0005)
    gc.disable()
    folder.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        if os.geteuid() == 0:
            with suppress(PermissionError):
                stack.enter_context(machine.Namespace().entered())
        town = Town(program, folder / "fleet", sites, ranges)
        stack.callback(town.close)
        for member in (*town.relays, *town.cars.values()):
            stack.callback(member.stop)
        town.start_relays()
        yield town
