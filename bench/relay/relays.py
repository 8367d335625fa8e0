"""One run: a fresh relay with cores of its own, a load on it, and what came of that."""

import csv
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass, replace
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

from cable import Link, cable

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from run_folder import run_folder as run_folder  # noqa: E402

BUILD = Path(__file__).resolve().parents[2] / "build"
LOAD = BUILD / "release/relay_load"
SITES = 3  # each is a home of every ledger entry
QUIET_S = 2  # a relay saves its count of the last replies within a second
KEEPING_S = 3  # until it has the cars that it has checked on its disk
PATIENCE_S = 120  # for a ledger that has fallen behind

COTURN_OPTIONS = """-n --no-auth --no-cli --no-tcp --no-tcp-relay --no-tls --no-dtls --no-rfc5780
    --no-multicast-peers --allow-loopback-peers --denied-peer-ip=0.0.0.0-10.63.255.255
    --denied-peer-ip=10.128.0.0-126.255.255.255 --denied-peer-ip=128.0.0.0-255.255.255.255
    --log-file=stdout --pidfile=coturn.pid --userdb=coturn.db""".split()


@dataclass(frozen=True)
class Relay:
    name: str
    cores: int
    kind: str = "sidelink"  # or coturn, or bare
    program: Path = BUILD / "release/sidelink"
    settings: tuple[str, ...] = ()  # lines for its config file
    listed: bool = True  # the cars are in its credentials.csv
    queue: str | None = None  # of its cable, in the words of tc. Without one it is on loopback
    xdp: bool = False  # on that cable
    profile: Path | None = None  # for `perf record` of its cores in the measured time
    crowded: bool = False  # the load and the other sites run on its cores

    @property
    def threads(self) -> int:
        """That serve cars: as many as sidelink has by default."""
        return max(1, min(self.cores - (self.cores + 7) // 8, 16))

    @property
    def load(self) -> Path:
        """Its own build's, which speaks its version of the wire."""
        return self.program.with_name(LOAD.name)


@dataclass
class Outcome:
    groups: list[Any]  # what the generator says of the relay's own streams, and then of any newcomers
    threads: list[tuple[str, float]]  # the relay's and its softirqs, busiest first, with shares of a core
    memory_mb: float
    misbilled: int | None  # cars whose bill is not their own count to the byte. None if there is no sure bill
    behind_s: float  # after the load, until the ledger had all that it was going to get

    @property
    def cores(self) -> float:
        return sum(share for _, share in self.threads)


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


def load_command(options: dict[str, Any], program: Path = LOAD) -> list[str]:
    return [str(program), *(f"--{key}={value}" for key, value in options.items())]


def pinned(command: list[str], cores: list[int]) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]


@contextmanager
def process(command: list[str], folder: Path, cores: list[int]) -> Iterator[int]:
    with tempfile.TemporaryFile("w+") as log:
        with subprocess.Popen(pinned(command, cores), cwd=folder, stdout=log, stderr=log) as child:
            try:
                yield child.pid
            finally:
                died = child.poll() not in (None, -signal.SIGKILL)
                child.kill()
                if died:
                    log.seek(0)
                    raise SystemExit(f"{command[0]} stopped by itself:\n{log.read()[-2000:]}")


def make_fleet(relay: Relay, folder: Path, ip: str, ports: list[int],
               generator: list[str]) -> list[list[str]]:
    addresses = ",".join(f"{ip}:{port}" for port in ports[:SITES])
    subprocess.run([relay.program, "init", folder, "--cars", "0", "--addresses", addresses], check=True,
                   capture_output=True)
    commands = prepare_relays(relay, folder, ports[SITES:], generator)
    # The other homes share a few cores, and must not spend those on checking the list of cars.
    (folder / "unlisted").mkdir()
    shutil.copy(folder / "city.toml", folder / "unlisted")
    for config in (folder / f"relay-{site}.toml" for site in range(1, SITES)):
        config.write_text(config.read_text().replace('"city.toml"', '"unlisted/city.toml"'))
    return commands


def prepare_relays(relay: Relay, folder: Path, http_ports: list[int], generator: list[str],
                   large: int = 1) -> list[list[str]]:
    """Gives their commands. The first `large` of them get the settings."""
    if relay.listed:
        with (folder / "credentials.csv").open("a") as file:
            subprocess.run([*generator, "--list"], check=True, stdout=file)
    configs = [folder / f"relay-{site}.toml" for site in range(SITES)]
    for config, port in zip(configs, http_ports):
        lines = [f'http = "127.0.0.1:{port}"', *(relay.settings if config in configs[:large] else ())]
        config.write_text("\n".join([*lines, re.sub(r"(?m)^http = .*", "", config.read_text())]))
    return [[str(relay.program), "relay", str(config)] for config in configs]


def commands_for(relay: Relay, folder: Path, ip: str, ports: list[int],
                 generator: list[str]) -> list[list[str]]:
    """The relay's own, and those of its ledger's other homes."""
    if relay.kind == "sidelink":
        return make_fleet(relay, folder, ip, ports, generator)
    if relay.kind == "bare":
        return [[*generator, "--forward"]]
    return [[str(BUILD / "tools/coturn/usr/bin/turnserver"), f"--listening-port={ports[0]}",
             f"--listening-ip={ip}", f"--relay-ip={ip}",
             f"--relay-threads={relay.threads if relay.threads > 1 else 0}", *COTURN_OPTIONS]]


def cpu_nanoseconds(pid: int, link: Link) -> Counter[tuple[str, str]]:
    spent: Counter[tuple[str, str]] = Counter()
    for task in [*Path(f"/proc/{pid}/task").iterdir(), *(Path(f"/proc/{each}") for each in link.softirqs)]:
        with suppress(FileNotFoundError):
            name = "main" if task.name == str(pid) else (task / "comm").read_text().strip()
            name = "softirq" if int(task.name) in link.softirqs else name
            spent[task.name, name] = int((task / "schedstat").read_text().split()[0])
    return spent


def await_checked_list(pid: int) -> None:
    """Until the threads that check the listed cars' keys are idle."""
    before, spent = -1, 0
    while spent != before:
        time.sleep(0.25)
        threads = cpu_nanoseconds(pid, Link())
        before, spent = spent, sum(each for (_, name), each in threads.items() if name == "keys")


def memory_peak_mb(pid: int) -> float:
    return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) * 1024 / 1e6


def memory_with_list_mb(relay: Relay, cars: int) -> list[float]:
    """The peaks of an idle relay that checks so many listed cars, and of its next run, which reads them."""
    cores = sorted(os.sched_getaffinity(0))
    peaks = []
    with run_folder(BUILD) as folder:
        options = {"relay": relay.kind, "fleet": folder, "streams": cars // 4, "threads": len(cores)}
        command = make_fleet(relay, Path(folder), "127.0.0.1", free_ports(2 * SITES),
                             load_command(options, relay.load))[0]
        for _ in range(2):
            with process(command, Path(folder), cores[-relay.cores:]) as pid:
                time.sleep(KEEPING_S)
                await_checked_list(pid)
                time.sleep(KEEPING_S)
                peaks.append(memory_peak_mb(pid))
    return peaks


def sure_bill(program: Path, folder: Path) -> dict[int, tuple[int, int]] | None:
    """Each car's bytes up and down."""
    query = subprocess.run([program, "ledger", "--format", "csv"], cwd=folder, text=True,
                           capture_output=True)
    if query.returncode != 0:
        for line in query.stderr.splitlines():
            print(line if len(line) < 400 else f"{line[:200]} ... {line[-200:]}", file=sys.stderr)
        return None
    return {int(row["car"]): (int(row["up_bytes"]), int(row["down_bytes"]))
            for row in csv.DictReader(query.stdout.splitlines()) if row["car"].isdigit()}


def count_misbilled(relay: Relay, folder: Path, groups: list[Any]) -> int | None:
    bill = sure_bill(relay.program, folder)
    if bill is None:
        return None
    return sum(bill.get(car) != (up, down) for group in groups for car, up, down, *_ in group["usage"])


def metric(port: int, name: str) -> float | None:
    """None if the relay is too busy to say."""
    with closing(HTTPConnection("127.0.0.1", port, timeout=5)) as connection, suppress(OSError):
        connection.request("GET", "/metrics")
        if found := re.search(rf"(?m)^sidelink_relay_{name}(?:{{.*}})? (\S+)$",
                              connection.getresponse().read().decode()):
            return float(found[1])
    return None


def await_saving(ports: list[int]) -> float:
    """Waits until those relays have nothing unsaved, and gives when one last had."""
    began = behind = time.monotonic()
    while time.monotonic() < min(behind + QUIET_S, began + PATIENCE_S):
        if any(metric(port, "ledger_entries_waiting") != 0 for port in ports):
            behind = time.monotonic()
        time.sleep(0.1)
    return behind


def settle(relay: Relay, folder: Path, groups: list[Any], port: int) -> tuple[int | None, float]:
    """The cars that are misbilled in the end, and for how many seconds the ledger was behind.

    It waits until the relay has nothing unsaved, and then for as long as each bill is better than the last.
    """
    began = time.monotonic()
    behind = await_saving([port])
    misbilled = count_misbilled(relay, folder, groups)
    while misbilled != 0 and time.monotonic() < began + PATIENCE_S:
        time.sleep(QUIET_S)
        asked = time.monotonic()
        before, misbilled = misbilled, count_misbilled(relay, folder, groups)
        if misbilled is None or (before is not None and misbilled >= before):
            break
        behind = asked
    return misbilled, behind - began


def run(relay: Relay, load: dict[str, float], crash: str = "") -> Outcome:
    """With `crash`, the "peer" is killed as the measured time begins, or the "relay" is dead until then."""
    cores = sorted(os.sched_getaffinity(0))
    own, rest = cores[-relay.cores:], cores[:-relay.cores]
    if len(rest) < 2 and not relay.crowded:
        raise SystemExit(f"a relay on {relay.cores} cores leaves too few of the {len(cores)} for its load")
    split = (len(rest) + 3) // 4
    for_homes, for_load = (own, own) if relay.crowded else (rest[:split], rest[split:])
    with ExitStack() as stack:
        link = Link()
        if relay.queue:
            rings = (len(for_load) + 3) // 4
            link = stack.enter_context(cable(relay.queue, own, for_load[-rings:]))
            for_load = own if relay.crowded else for_load[:-rings] or for_load
        if relay.xdp:
            keys = ('datapath = "xdp"', f'interface = "{link.name}"')
            relay = replace(relay, settings=relay.settings + keys)
        # Not in /tmp, which may be in memory: the ledger's syncs must reach a disk.
        folder = Path(stack.enter_context(run_folder(BUILD)))
        ports = free_ports(2 * SITES)
        options: dict[str, Any] = {"relay": relay.kind, "fleet": folder, "cars-at": link.cars_at,
                                   "address": f"{link.relay_ip}:{ports[0]}", **load}
        helper = load_command(options | {"threads": relay.threads}, relay.load)
        commands = commands_for(relay, folder, link.relay_ip, ports, helper)
        pid, *homes = (stack.enter_context(process(each, folder, for_homes if site else own))
                       for site, each in enumerate(commands))
        time.sleep(0.25)
        await_checked_list(pid)
        if crash == "relay":
            time.sleep(KEEPING_S)
            os.kill(pid, signal.SIGKILL)
        options["threads"] = len(for_load)
        command = link.at_cars + pinned(load_command(options, relay.load), for_load)
        generator = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        assert generator.stdout
        generator.stdout.readline()
        if crash == "peer":
            os.kill(homes[0], signal.SIGKILL)
        elif crash == "relay":
            pid = stack.enter_context(process(commands[0], folder, own))
        before = cpu_nanoseconds(pid, link)
        if relay.profile:
            record = ["perf", "record", "-qgF997", "-o", str(relay.profile), "-C", ",".join(map(str, own))]
            stack.enter_context(subprocess.Popen(pinned([*record, "sleep", str(load["seconds"])], for_homes)))
        generator.stdout.readline()
        spent = cpu_nanoseconds(pid, link) - before
        output = generator.stdout.read()
        if generator.wait() != 0:
            raise SystemExit("the load generator failed")
        groups = json.loads(output)
        threads = [(name, each / 1e9 / load["seconds"]) for (_, name), each in spent.most_common()]
        memory = memory_peak_mb(pid)
        billed = settle(relay, folder, groups, ports[SITES]) if relay.kind == "sidelink" else (0, 0)
    return Outcome(groups, threads, memory, *billed)
