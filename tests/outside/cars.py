"""The cars' role: convoys in namespaces of their own, and their packet captures."""

import http.client
import json
import os
import signal
import socket
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

from . import dates, machine, queries
from .capture import Capture
from .machine import Clock, Log
from .plan import CAPTURE_DELAY, ENCODED, Absence, Convoy, Plan
from .road import MODEM_ADDRESS, Ports, Road
from .video import CAMERA_PORT, DISPLAY_PORT, HORIZON, PICTURE_SIZE

_RTCP_PORT = 5007


def radio_address(convoy: Convoy, car: int) -> str:
    return f"10.200.0.{1 + convoy.cars.index(car)}"


def _config(convoy: Convoy, car: int, fleet: Path, at: float) -> str:
    shared = (f'city = "{fleet}/city.toml"\nidentity = "{fleet}/car-{car}.key"\ndata = "data-{car}"\n'
              f'site = {convoy.site(car, at)}\n[direct]\ninterface = "radio0"\n'
              'group = "239.83.68.1:7401"\n[cellular]\ninterface = "modem0"\n')
    encoded = convoy.kind == ENCODED
    if car == convoy.cars[0]:
        return shared + (f'[video]\nrtp = "127.0.0.1:{CAMERA_PORT}"\nrtcp = "127.0.0.1:{_RTCP_PORT}"\n'
                         f'capture_delay_ms = {round(CAPTURE_DELAY * 1000)}\n'
                         f'require_reports = {str(convoy.reports).lower()}\n'
                         f'bitrate_mbps = {convoy.bytes_per_s * 8 / 1e6}\n'
                         f'floor_percent = {convoy.floor_percent}\nautostart = true\n'
                         + ("reencode = true\nwidth = %d\nheight = %d\nhorizon = [%s, %s]\n"
                            % (*PICTURE_SIZE, *HORIZON) if encoded else "reencode = false\n"))
    return shared + (f'[[outputs]]\nname = "ahead"\nrtp = "127.0.0.1:{DISPLAY_PORT}"\n'
                     f'codec = "{"vp8" if encoded else "h264"}"\n')


class Car:
    """One car's namespace, with a capture on each of its two links."""

    def __init__(self, convoy: Convoy, number: int, program: list[str], cpu: int, folder: Path) -> None:
        self.number, self._convoy, self._folder = number, convoy, folder
        self._command, self._cpu = [*program, "car", str(folder / f"car-{number}.toml")], cpu
        self.namespace = machine.Namespace()
        with self.namespace.entered():
            video_port = _RTCP_PORT if number == convoy.cars[0] else DISPLAY_PORT
            self.ports = Ports(machine.open_tunnel("radio0", radio_address(convoy, number)),
                               machine.open_tunnel("modem0", MODEM_ADDRESS),
                               machine.stamped_socket(("127.0.0.1", video_port)))
            machine.ip("route add default dev modem0")
            self._captures = [Capture("radio0", 400, "udp", folder / f"radio-{number}.pcap"),
                              Capture("modem0", 1500, "", folder / f"modem-{number}.pcap")]

    def start(self, fleet: Path, at: float) -> None:
        """Each car's monotonic and boot clocks are set wrong by different numbers of hours.

        It starts at a low priority, or its start-up would hold up the other cars on its processor.
        """
        Path(self._command[-1]).write_text(_config(self._convoy, self.number, fleet, at))
        with self.namespace.entered():
            self.process = machine.spawn(
                ["unshare", "--time", f"--monotonic={self.number * 7919}", f"--boottime={self.number * 4801}",
                 *self._command],
                self._folder / f"car-{self.number}.log", self._cpu, machine.STARTING_PRIORITY)
        for _ in range(250):
            with suppress(ConnectionError):
                self.ask("GET", "/v1/status")
                break
            time.sleep(0.02)
        machine.promote(self.process.pid)
        if self.number != self._convoy.cars[0]:
            self.ask("PUT", f"/v1/watching/{self._convoy.cars[0]}", {"output": "ahead"})

    def move(self, site: int, clock: Clock, log: Log) -> None:
        self.ask("PUT", "/v1/site", {"site": site})
        log.add("moved", self.number, clock.now(), site)

    def tell_service(self, available: bool) -> None:
        self.ask("PUT", "/v1/service", {"available": available})

    def note_floor(self, clock: Clock, log: Log) -> None:
        streaming = json.loads(self.ask("GET", "/v1/status"))["streaming"]
        log.add("below floor", clock.now(), bool(streaming and streaming["below_floor"]))

    def fail(self, absence: Absence, fleet: Path, clock: Clock, log: Log) -> None:
        began = clock.now()
        self.process.send_signal(signal.SIGKILL if absence.killed else signal.SIGSTOP)
        clock.sleep_until(absence.until)
        if absence.killed:
            self.process.wait()
            self.start(fleet, absence.until)
        else:
            self.process.send_signal(signal.SIGCONT)
        log.add("absent", self.number, absence.killed, began, clock.now())

    def ask(self, method: str, path: str, body: object = None) -> str:
        with self.namespace.entered():
            connection = http.client.HTTPConnection("127.0.0.1", 9741, timeout=10)
            connection.request(method, path, json.dumps(body) if body else None)
        answer = connection.getresponse()
        text = answer.read().decode()
        connection.close()
        if answer.status != 200:
            raise RuntimeError(f"car {self.number} answered {method} {path} with {answer.status}: {text}")
        return text

    def close(self) -> None:
        self.ports.video.close()
        for capture in self._captures:
            capture.close()


def _drive(program: str, fleet: Path, plan: Plan, number: int, cpu: int, clock: Clock, folder: Path) -> None:
    convoy = plan.convoys[number]
    folder.mkdir()
    cars = {car: Car(convoy, car, [*dates.prefix(plan.wrong_date("car", car), fleet, clock), program], cpu,
                     folder) for car in convoy.cars}
    with cars[convoy.cars[0]].namespace.entered():
        camera = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)

    def surroundings() -> None:
        # Sharing the cars' processor, the links stall when they do, so a stalled car is sent no frames.
        # They would outrank cars that run as packaged, so they then keep off that processor.
        os.sched_setaffinity(0, {machine.pick_cpu(-1 - number) if machine.as_packaged else cpu})
        log = Log(folder / "road.jsonl")
        Road(plan, number, {n: car.ports for n, car in cars.items()}, camera, clock, log).run()
        log.close()

    helpers = [machine.fork(surroundings),
               machine.fork(partial(machine.probe_stalls, cpu, clock, plan.settled, folder / "stalls.jsonl"))]
    log = Log(folder / "driver.jsonl")
    log.add("start", clock.start)
    for car in cars.values():
        car.start(fleet, 0)
    events = [(at, partial(cars[n].move, site, clock, log)) for n in cars for at, site in convoy.moves[n][1:]]
    events += [(one.at, partial(cars[one.car].fail, one, fleet, clock, log)) for one in convoy.absences]
    events += [(start + 1, partial(cars[convoy.cars[0]].note_floor, clock, log))
               for start, _ in convoy.below_floor()]
    events += [(at, partial(cars[one.who].tell_service, available)) for one in convoy.cell
               if one.kind == "no service" for at, available in ((one.at, False), (one.until, True))]
    for at, act in sorted(events, key=lambda event: event[0]):
        clock.sleep_until(at)
        act()
    clock.sleep_until(plan.cars_stop)
    for car in cars.values():
        car.process.terminate()
    for car in cars.values():
        log.add("exited", car.number, car.process.wait(10))
    machine.join(helpers)
    for car in cars.values():
        car.close()
    camera.close()
    log.close()


def run(program: str, prepared: Path, cpus: dict[int, int], clock: Clock, out: Path) -> None:
    """`cpus` names the convoys to run, and a processor for each."""
    plan, fleet = Plan.load(prepared), prepared / "fleet"
    folder = out / f"cars-{min(cpus)}"
    folder.mkdir(parents=True)
    if not machine.prioritise(machine.HARNESS_PRIORITY):
        print("Real-time priority was refused, so expect stalls on a busy machine.")
    parts = [machine.fork(partial(_drive, program, fleet, plan, n, cpu, clock, folder / f"convoy-{n}"))
             for n, cpu in cpus.items()]
    machine.prioritise(machine.STARTING_PRIORITY)
    queries.run(program, fleet, plan, clock, folder / "ledger.jsonl")
    machine.join(parts)
