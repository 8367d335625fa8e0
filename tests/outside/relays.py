"""The relays' role: runs some of the city's relays, and does to them what the plan says."""

import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from . import dates, machine
from .capture import Capture, interface_with
from .disk import Disk
from .machine import Clock, Log
from .plan import CUTS, ON_THE_WAY, Address, Fault, Plan

_SECOND_PORT_AHEAD = 100
_STUTTER_STOPPED, _STUTTER_RUNNING = 0.150, 0.005
_TWINS_TURN = 0.7


def _with_cars(plan: Plan, site: int) -> str:
    """A capture filter for what `site`'s own port sends and receives, but for the backhaul."""
    def between(near: str, far: str) -> str:
        def end(side: str, address: Address) -> str:
            return f"({side} host {address[0]} and {side} port {address[1]})"

        peers = " or ".join(end(far, address) for address in plan.addresses)
        return f"({end(near, plan.addresses[site])} and not ({peers}))"

    return f"udp and ({between('src', 'dst')} or {between('dst', 'src')})"


def _cut_rules(plan: Plan, site: int, fault: Fault) -> list[str]:
    """What `site` must not hear. The cars' machines drop the cars' share."""
    host, port = plan.addresses[site]
    if site == fault.site:
        unheard = [] if fault.kind == "mute" else plan.addresses
    else:
        unheard = [] if fault.kind == "deaf" else [plan.addresses[fault.site]]
    rules = [f"ip saddr {a} udp sport {p} ip daddr {host} udp dport {port} drop" for a, p in unheard]
    if site == fault.site and fault.kind != "backhaul":
        rules.append(f"ip daddr {host} tcp dport {port} drop")
    return rules


def _nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


class Site:
    def __init__(self, program: str, fleet: Path, plan: Plan, site: int, cpu: int, clock: Clock,
                 folder: Path) -> None:
        self._plan, self._site, self._cpu, self._clock, self._folder = plan, site, cpu, clock, folder
        self._command = [*dates.prefix(plan.wrong_date("relay", site), fleet, clock), program, "relay"]
        self._config = f'city = "{fleet}/city.toml"\nidentity = "{fleet}/relay-{site}.key"\nhttp = "off"\n'
        self._table = f"ip sidelink_outside_{site}"
        self._log = Log(folder / "faults.jsonl")
        folder.mkdir(parents=True)
        self._disk = Disk(folder)

    def run(self) -> None:
        probe = machine.fork(partial(machine.probe_stalls, self._cpu, self._clock, self._plan.settled,
                                     self._folder / "stalls.jsonl"))
        capture = Capture(interface_with(self._plan.addresses[self._site][0]), 1500,
                          _with_cars(self._plan, self._site), self._folder / "port.pcap")
        self._log.add("start", self._clock.start)
        self._start()
        for fault in self._plan.faults:
            if fault.kind in CUTS:
                self._cut(fault)
            elif fault.site == self._site and fault.kind not in (*ON_THE_WAY, "woken"):
                self._clock.sleep_until(fault.at)
                self._note_crash(self._process)
                {"stutter": self._stutter, "replaced": self._replace, "twin": self._twin,
                 "pause": self._pause}.get(fault.kind, self._restart)(fault)
        self._clock.sleep_until(self._plan.end)
        self._note_crash(self._process)
        self._process.terminate()
        self._log.add("exited", self._process.wait(10))
        capture.close()
        self._disk.close()
        machine.join([probe])
        self._log.close()

    def _spawn(self, name: str, settings: str) -> "subprocess.Popen[bytes]":
        config = self._folder / f"{name}.toml"
        config.write_text(self._config + settings)
        return machine.spawn([*self._command, str(config)], self._folder / f"{name}.log", self._cpu)

    def _start(self) -> None:
        self._process = self._spawn("relay", f'data = "{self._disk.data}"\n')

    def _note_crash(self, process: "subprocess.Popen[bytes]") -> None:
        if process.poll() is not None:
            self._log.add("exited", process.returncode or "unasked")

    def _cut(self, fault: Fault) -> None:
        rules = "\n".join(_cut_rules(self._plan, self._site, fault))
        self._clock.sleep_until(fault.at)
        _nft(f"table {self._table} {{\nchain cut {{\ntype filter hook input priority 0;\n{rules}\n}}\n}}\n")
        try:
            self._log.add("fault", fault.at, fault.at, self._clock.now())
            self._clock.sleep_until(fault.until)
        finally:
            _nft(f"delete table {self._table}\n")

    @contextmanager
    def _paused(self, fault: Fault | None = None) -> Iterator[None]:
        began = self._clock.now()
        self._process.send_signal(signal.SIGSTOP)
        if fault:
            self._log.add("fault", fault.at, began, self._clock.now())
        yield
        self._process.send_signal(signal.SIGCONT)
        self._log.add("stall", began, self._clock.now())

    def _pause(self, fault: Fault) -> None:
        with self._paused(fault):
            self._clock.sleep_until(fault.until)

    def _stutter(self, fault: Fault) -> None:
        first: Fault | None = fault
        while self._clock.now() < fault.until:
            with self._paused(first):
                self._clock.sleep_until(min(fault.until, self._clock.now() + _STUTTER_STOPPED))
            first = None
            time.sleep(_STUTTER_RUNNING)

    @contextmanager
    def _second_relay(self, fault: Fault) -> Iterator[None]:
        """Another process with this identity and an empty disk. All that it sends bears the site's port."""
        host, port = self._plan.addresses[self._site]
        own = port + _SECOND_PORT_AHEAD
        rules = "\n".join(f"ip saddr {host} {kind} sport {own} {kind} sport set {port}"
                          for kind in ("udp", "tcp"))
        _nft(f"table {self._table} {{\n"
             f"chain leaving {{\ntype filter hook output priority -300;\n{rules}\n}}\n"
             "chain arriving {\ntype filter hook prerouting priority -300;\n}\n}\n")
        second = self._spawn("second", f'data = "{self._disk.data}-{fault.at:.0f}"\n'
                                       f'listen = "{host}:{own}"\nquery_listen = "{host}:{own}"\n')
        try:
            yield
            self._note_crash(second)
        finally:
            second.kill()
            second.wait()
            _nft(f"delete table {self._table}\n")

    def _give_address(self, to_second: bool) -> None:
        host, port = self._plan.addresses[self._site]
        _nft(f"flush chain {self._table} arriving\n" + "".join(
            f"add rule {self._table} arriving ip daddr {host} {kind} dport {port} "
            f"{kind} dport set {port + _SECOND_PORT_AHEAD}\n" for kind in ("udp", "tcp") if to_second))

    def _replace(self, fault: Fault) -> None:
        with self._paused(fault):
            self._clock.sleep_until(fault.at + 0.3)
            with self._second_relay(fault):
                self._give_address(to_second=True)
                self._clock.sleep_until(fault.until)
        self._log.add("fault", fault.until, fault.until, self._clock.now())

    def _twin(self, fault: Fault) -> None:
        with self._second_relay(fault):
            self._give_address(to_second := True)
            self._log.add("fault", fault.at, fault.at, self._clock.now())
            while self._clock.now() + _TWINS_TURN < fault.until:
                time.sleep(_TWINS_TURN)
                self._give_address(to_second := not to_second)
            self._clock.sleep_until(fault.until)

    def _restart(self, fault: Fault) -> None:
        began = self._clock.now()
        self._process.send_signal(signal.SIGKILL if fault.kind == "kill" else signal.SIGTERM)
        self._log.add("fault", fault.at, began, self._clock.now())
        code = self._process.wait(10)
        if fault.kind == "stop":
            self._log.add("exited", code)
        elif self._disk.lose_power():
            self._log.add("power lost")
        self._disk.come_back(fault.disk)
        self._clock.sleep_until(fault.until)
        self._start()


def run(program: str, prepared: Path, cpus: dict[int, int], clock: Clock, out: Path) -> None:
    """`cpus` names the sites to run, and a processor for each."""
    plan, fleet, folder = Plan.load(prepared), prepared / "fleet", out / f"relays-{min(cpus)}"
    machine.prioritise(machine.HARNESS_PRIORITY)

    def serve(site: int) -> None:
        Site(program, fleet, plan, site, cpus[site], clock, folder / f"site-{site}").run()

    machine.join([machine.fork(partial(serve, site)) for site in cpus])
