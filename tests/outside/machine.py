"""What the roles need of Linux: a clock, a log, namespaces, child processes and a measure of stalls."""

import ctypes
import fcntl
import json
import os
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from multiprocessing import get_context
from multiprocessing.process import BaseProcess
from pathlib import Path

_LIBC = ctypes.CDLL(None, use_errno=True)
_CLONE_NEWNET, _CLONE_NEWNS = 0x40000000, 0x20000
_SO_TIMESTAMPNS, _SO_RCVBUFFORCE, _SO_RXQ_OVFL = 35, 33, 40
_TUNSETIFF, _TUN_WITHOUT_PREFIX = 0x400454CA, 0x1001
_PR_SET_PDEATHSIG = 1

# Real-time priorities keep other work on the machine from stalling the run. The probe outranks the
# product, so that the product's own busyness is never taken for a stall of the machine.
STARTING_PRIORITY, HARNESS_PRIORITY, PRODUCT_PRIORITY, PROBE_PRIORITY = 5, 10, 20, 30

# Set before any part is forked. The product then runs with the niceness that its packages give it.
as_packaged = False
PACKAGED_NICENESS = {"car": -15, "relay": 0}


class BrokenRecord(Exception):
    """The harness failed, so the record says nothing about the product."""


class Clock:
    """Seconds from the start, on the wall clock, because the kernel stamps packets with that one."""

    def __init__(self, start: float) -> None:
        self.start = start

    def now(self) -> float:
        return time.time() - self.start

    def sleep_until(self, at: float) -> None:
        time.sleep(max(0.0, at - self.now()))


class Log:
    """One JSON list a line. The last is ["end"], by which the judge knows that nothing is missing."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._rows: list[tuple[object, ...]] = []

    def add(self, *row: object) -> None:
        self._rows.append(row)

    def close(self) -> None:
        """Only now is the disk touched, as a busy one would stall the writer."""
        self._path.write_text("".join(json.dumps(row) + "\n" for row in [*self._rows, ("end",)]))


def _checked(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


class Namespace:
    """A network namespace with no name, so that it goes when its processes do."""

    def __init__(self) -> None:
        with self._returning():
            _checked(_LIBC.unshare(_CLONE_NEWNET))
            self._handle = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
            Path("/proc/sys/net/ipv6/conf/default/disable_ipv6").write_text("1")
            ip("link set lo up")

    @contextmanager
    def _returning(self) -> Iterator[None]:
        with open("/proc/thread-self/ns/net") as home:
            try:
                yield
            finally:
                _checked(_LIBC.setns(home.fileno(), _CLONE_NEWNET))

    @contextmanager
    def entered(self) -> Iterator[None]:
        with self._returning():
            _checked(_LIBC.setns(self._handle, _CLONE_NEWNET))
            yield


def keep_mounts_private() -> None:
    """What this process mounts from now on is seen only by its children, and goes when they do."""
    _checked(_LIBC.unshare(_CLONE_NEWNS))
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


def ip(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def open_tunnel(name: str, address: str) -> int:
    """An interface whose far end is the returned file: one IP packet for each read or write."""
    tunnel = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tunnel, _TUNSETIFF, struct.pack("16sH22x", name.encode(), _TUN_WITHOUT_PREFIX))
    ip(f"address add {address}/24 dev {name}", f"link set {name} txqueuelen 10000 up")
    return tunnel


def stamped_socket(address: tuple[str, int]) -> socket.socket:
    made = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    for option, value in ((_SO_TIMESTAMPNS, 1), (_SO_RXQ_OVFL, 1), (socket.SO_RCVBUF, 16 << 20)):
        made.setsockopt(socket.SOL_SOCKET, option, value)
    with suppress(PermissionError):
        made.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, 16 << 20)
    made.bind(address)
    return made


def read_stamped(source: socket.socket, clock: Clock) -> Iterator[tuple[float, bytes, tuple[str, int]]]:
    """The waiting datagrams, with the kernel's time of arrival, which no stall of the reader alters."""
    with suppress(BlockingIOError):
        while True:
            data, notes, _, sender = source.recvmsg(65536, 128)
            if len(notes) != 1:
                raise RuntimeError("the recorder's socket overflowed, so the record is not whole")
            seconds, nanoseconds = struct.unpack("qq", notes[0][2])
            yield seconds - clock.start + nanoseconds / 1e9, data, sender


def prioritise(priority: int, thread: int = 0) -> bool:
    try:
        os.sched_setscheduler(thread, os.SCHED_RR, os.sched_param(priority))
    except PermissionError:
        return False
    return True


def stop_prioritising() -> None:
    os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))


def may_prioritise() -> bool:
    allowed = prioritise(PROBE_PRIORITY)
    stop_prioritising()
    return allowed


def promote(process: int) -> None:
    for thread in [] if as_packaged else os.listdir(f"/proc/{process}/task"):
        with suppress(ProcessLookupError):
            prioritise(PRODUCT_PRIORITY, int(thread))


def pick_cpu(number: int) -> int:
    allowed = sorted(os.sched_getaffinity(0))
    return allowed[-1 - number % len(allowed)]


def _die_with_parent() -> None:
    _checked(_LIBC.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL))


def spawn(command: list[str], output: Path, cpu: int | None = None,
          priority: int = PRODUCT_PRIORITY) -> "subprocess.Popen[bytes]":
    """With `cpu` it is the product, and is kept to the processor whose stalls are being measured."""
    def prepare() -> None:
        _die_with_parent()
        if cpu is None:
            return
        os.sched_setaffinity(0, {cpu})
        if as_packaged:
            stop_prioritising()
            os.setpriority(os.PRIO_PROCESS, 0, PACKAGED_NICENESS[command[-2]])
        else:
            prioritise(priority)

    with output.open("ab") as file:
        return subprocess.Popen(command, stdout=file, stderr=file, preexec_fn=prepare)


def compile_preload(source: Path, folder: Path) -> Path:
    library = folder / source.with_suffix(".so").name
    subprocess.run(["c++", "-std=c++20", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
    return library


def fork(work: Callable[[], None]) -> BaseProcess:
    def run() -> None:
        _die_with_parent()
        work()

    process = get_context("fork").Process(target=run)
    process.start()
    return process


def join(processes: list[BaseProcess]) -> None:
    for process in processes:
        process.join()
    if any(process.exitcode != 0 for process in processes):
        raise RuntimeError("a part of the harness failed; its error is above")


def probe_stalls(cpu: int, clock: Clock, until: float, path: Path) -> None:
    """Wakes each millisecond on that processor, and logs each time that it could not."""
    os.sched_setaffinity(0, {cpu})
    prioritise(PROBE_PRIORITY)
    log = Log(path)
    before = clock.now()
    while before < until:
        time.sleep(0.001)
        after = clock.now()
        if after - before > 0.002:
            log.add("stall", before, after)
        before = after
    log.close()
