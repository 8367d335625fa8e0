"""A veth pair that stands in for a relay's network card, with a queue, and with the cars at its far end.

Each end's receiving softirqs are threads, so that their time can be read. Both ends moderate their
interrupts to 100 microseconds, as a card does. It needs root, and its namespaces have no way out.
"""

import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

_INSIDE = "SIDELINK_BENCH_NAMESPACE"


@dataclass(frozen=True)
class Link:
    """Loopback, unless it says otherwise."""

    name: str = ""
    relay_ip: str = "127.0.0.1"
    cars_at: str = "127.1.0.0"
    at_cars: list[str] = field(default_factory=list)  # the words that run a command at their end
    softirqs: list[int] = field(default_factory=list)  # the threads that receive for the relay


def enter_own_namespace() -> None:
    """Starts this program again, so that nothing here can touch the machine's links."""
    if _INSIDE not in os.environ:
        if os.geteuid() != 0:
            raise SystemExit("A cable needs root. Without it, add --link loopback.")
        again = ["unshare", "--net", "--mount", sys.executable, *sys.argv]
        os.execvpe(again[0], again, os.environ | {_INSIDE: "1"})
    _shell("ip link set lo up; mount -t sysfs none /sys")


def _shell(script: str, prefix: tuple[str, ...] = ()) -> None:
    subprocess.run([*prefix, "sh", "-ec", script], check=True, stdout=subprocess.DEVNULL)


def _place_softirqs(device: str, cores: list[int]) -> list[int]:
    threads = []
    for name in Path("/proc").glob("[0-9]*/comm"):
        with suppress(OSError):
            if name.read_text().startswith(f"napi/{device}-"):
                threads.append(int(name.parent.name))
    for thread in threads:
        os.sched_setaffinity(thread, cores)
        os.setpriority(os.PRIO_PROCESS, thread, -20)
    return threads


def _set_up_end(device: str, own: int, other: int, prefix: tuple[str, ...]) -> None:
    _shell(f"""echo 1 > /proc/sys/net/ipv6/conf/{device}/disable_ipv6
        ip address add 10.9.0.{own}/24 dev {device}
        ethtool -K {device} gro on tso off
        ip link set lo up
        ip link set {device} up
        ip neigh add 10.9.0.{other} lladdr 02:00:00:00:00:0{other} dev {device}
        cd /sys/class/net/{device}
        echo 1 > threaded
        echo 100000 > gro_flush_timeout
        echo 1 > napi_defer_hard_irqs""", prefix)


@contextmanager
def cable(queue: str, relay_cores: list[int], cars_cores: list[int]) -> Iterator[Link]:
    """`queue` is the relay's, in the words of tc. Each end has a ring for each of the cars' cores."""
    near, far = f"r{os.getpid() % 10_000}", f"c{os.getpid() % 10_000}"
    rings = f"numtxqueues {len(cars_cores)} numrxqueues {len(cars_cores)}"
    hold = ["unshare", "--net", "--mount", "sh", "-c", "mount -t sysfs none /sys; echo; exec cat"]
    with subprocess.Popen(hold, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout
        holder.stdout.readline()
        at_cars = ("nsenter", "--target", str(holder.pid), "--net")
        _shell(f"ip link add {near} address 02:00:00:00:00:02 {rings} type veth "
               f"peer name {far} address 02:00:00:00:00:01 {rings} netns {holder.pid}")
        try:
            _set_up_end(near, 2, 1, ())
            _set_up_end(far, 1, 2, (*at_cars, "--mount"))
            _shell(f"ip route add 10.64.0.0/10 via 10.9.0.1; tc qdisc add dev {near} root {queue}")
            _shell(f"ip route add local 10.64.0.0/10 dev lo; tc qdisc add dev {far} root pfifo limit 4096",
                   at_cars)
            _place_softirqs(far, cars_cores)
            yield Link(near, "10.9.0.2", "10.64.0.0", list(at_cars), _place_softirqs(near, relay_cores))
        finally:
            _shell(f"ip link del {near}")
