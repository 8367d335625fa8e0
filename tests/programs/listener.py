"""A listener with no keys. It records every Ethernet frame that the cars put on the air.

Run as a program on the hub, with the file to write. It stops when its input ends.
"""

import pickle
import select
import socket
import sys
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

_ALL_PROTOCOLS = 3
_UDP_PAYLOAD_AT = 14 + 40 + 8
_LENGTHS_AT = (14 + 4, 14 + 40 + 4)
_VIDEO = 4
_RUN_BYTES = 6


@dataclass(frozen=True)
class Heard:
    port: str  # of the hub, which tells the test whose it was
    clock_us: int  # the listener's, which on one machine is also every car's
    frame: bytes

    @property
    def payload(self) -> bytes:
        """Empty unless it is UDP over IPv6."""
        is_udp = self.frame[12:14] == b"\x86\xdd" and self.frame[20] == socket.IPPROTO_UDP
        return self.frame[_UDP_PAYLOAD_AT:] if is_udp else b""

    @property
    def kind(self) -> int:
        return self.payload[0] % 32 if self.payload else 0

    @property
    def head(self) -> bytes:
        """Without the bulk of encrypted video, which holds any few bytes now and then."""
        return self.frame[:110 if self.kind == _VIDEO else None]


def read(path: Path) -> list[Heard]:
    return [Heard(*each) for each in pickle.loads(path.read_bytes())]


def runs(frames: list[Heard]) -> Counter[bytes]:
    """In how many frames each run of bytes stands. Runs as plain as a count are left out. So are the
    datagrams' lengths, since a car's generated camera shows the same film on every drive."""
    found: Counter[bytes] = Counter()
    for heard in frames:
        head = bytearray(heard.head)
        for at in _LENGTHS_AT if heard.payload else ():
            head[at:at + 2] = bytes(2)
        each = {bytes(head[at:at + _RUN_BYTES]) for at in range(len(head) - _RUN_BYTES + 1)}
        found.update(run for run in each if len(set(run) - {0}) >= _RUN_BYTES - 1)
    return found


def marks(one: list[Heard], again: list[Heard], others: list[Heard]) -> set[bytes]:
    """The runs by which two drives of one car could be told from other cars' drives."""
    first, second, common = runs(one), runs(again), runs(others)
    return {run for run in first if min(first[run], second[run]) >= 2 and run not in common}


def clock_fields(frames: list[Heard]) -> set[tuple[int, int]]:
    """Each kind and offset at which most datagrams have the low bits of their car's own clock."""
    kinds = Counter(heard.kind for heard in frames)
    near: Counter[tuple[int, int]] = Counter()
    for heard in frames:
        for at in range(min(len(heard.payload), 400) - 3):
            behind = (heard.clock_us - int.from_bytes(heard.payload[at:at + 4])) % (1 << 32)
            near[heard.kind, at] += behind < 200_000
    return {place for place, count in near.items() if count > max(kinds[place[0]] / 2, 1)}


def main() -> None:
    heard: list[tuple[str, int, bytes]] = []
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(_ALL_PROTOCOLS)) as air:
        air.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)  # SO_RCVBUFFORCE
        print("listening", flush=True)
        while air in select.select([air, sys.stdin], [], [])[0]:
            frame, (port, _, way, *_) = air.recvfrom(2048)
            if way != socket.PACKET_OUTGOING and port.startswith("air") and port != "air":
                heard.append((port, time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000, frame))
    Path(sys.argv[1]).write_bytes(pickle.dumps(heard))


if __name__ == "__main__":
    main()
