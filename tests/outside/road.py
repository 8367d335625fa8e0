"""One convoy's surroundings: its radio channel, its cellular legs, its camera and its displays.

The judge takes no time from this process's own clock for anything that the product did. Those come from
the kernel, so a stall here only makes the links slower, and the capture shows by how much.
"""

import gc
import heapq
import itertools
import os
import random
import select
import socket
import struct
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import partial

from .capture import mark
from .machine import Clock, Log, read_stamped, stamped_socket, stop_prioritising
from .plan import DIRECT_DELAY, ENCODED, LEG_DELAY, RELAY_LAG, Address, Plan
from .video import Camera, H264Display, Vp8Display

MODEM_ADDRESS = "10.201.0.2"
_RADIO_BYTES_PER_S = 3_000_000
_LARGEST_THAT_PASSES_A_LOSSY_RELAY = 600


@dataclass
class Ports:
    """The harness's ends of one car. `video` is the display's socket, or on a sender the camera's RTCP."""

    radio: int
    modem: int
    video: socket.socket


class Spells:
    """Spells of something bad that fill a share of the time, asked about in order of time."""

    def __init__(self, seed: str, share: float, length: float) -> None:
        self._draw, self._gap, self._length = random.Random(seed), length * (1 - share) / share, length
        self._start = self._stop = 0.0

    def covers(self, at: float) -> bool:
        while self._stop <= at:
            self._start = self._stop + self._draw.expovariate(1 / self._gap)
            self._stop = self._start + self._draw.expovariate(1 / self._length)
        return at >= self._start


class Leg:
    """One direction of a car's cellular link: a delay that holds for a while, and spikes."""

    def __init__(self, seed: str, spikes: Spells) -> None:
        self._draw, self._spikes = random.Random(seed), spikes
        self._until, self._delay = -1e9, 0.0

    def delay(self, at: float) -> float:
        while self._until <= at:
            self._until = max(self._until, -5) + self._draw.expovariate(10)
            self._delay = self._draw.uniform(*LEG_DELAY)
        return 0.120 if self._spikes.covers(at) else self._delay


def _packets(tunnel: int) -> Iterator[bytes]:
    with suppress(BlockingIOError):
        while True:
            packet = os.read(tunnel, 65536)
            if packet[0] == 0x45 and packet[9] == socket.IPPROTO_UDP:
                yield packet


def _udp_packet(source: Address, port: int, payload: bytes) -> bytes:
    header = struct.pack(">BBHIBBH4s4s", 0x45, 0, 28 + len(payload), 0, 64, socket.IPPROTO_UDP, 0,
                         socket.inet_aton(source[0]), socket.inet_aton(MODEM_ADDRESS))
    checksum = -sum(struct.unpack(">10H", header)) % 0xFFFF
    return (header[:10] + struct.pack(">H", checksum) + header[12:]
            + struct.pack(">4H", source[1], port, 8 + len(payload), 0) + payload)


class Road:
    def __init__(self, plan: Plan, number: int, ports: dict[int, Ports], camera_socket: socket.socket,
                 clock: Clock, log: Log) -> None:
        self._plan, self._convoy, self._ports = plan, plan.convoys[number], ports
        self._clock, self._log = clock, log
        seed = f"{plan.seed} {number}"
        self._draw = random.Random(seed)
        self._timers: list[tuple[float, int, Callable[[], object]]] = []
        self._order = itertools.count()
        self._readers: dict[int, Callable[[], None]] = {}
        self._radio_free = dict.fromkeys(ports, -1e9)
        self._last_arrival = dict.fromkeys(ports, -1e9)
        self._shared_fades = Spells(f"{seed} fades", 0.01, 0.001)
        self._fades = {car: Spells(f"{seed} fades {car}", 0.01, 0.001) for car in ports}
        spikes = {car: Spells(f"{seed} spikes {car}", 0.01, 0.2) for car in ports}
        self._up = {car: Leg(f"{seed} up {car}", spikes[car]) for car in ports}
        self._down = {car: Leg(f"{seed} down {car}", spikes[car]) for car in ports}
        self._public: dict[int, socket.socket] = {}
        self._sockets = ExitStack()
        self._car_port: dict[int, int] = {}
        self._camera = Camera(self._convoy, random.Random(f"{seed} camera"), camera_socket, clock, log)
        for at, lag in self._camera.times():
            self._at(at, partial(self._film, at, lag))
        display = Vp8Display if self._convoy.kind == ENCODED else H264Display
        self._displays = {car: display(car, ports[car].video, clock, log) for car in self._convoy.cars[1:]}
        for car, ends in ports.items():
            self._readers[ends.radio] = partial(self._broadcast, car)
            self._readers[ends.modem] = partial(self._uplink, car)
            if car == self._convoy.cars[0]:
                self._readers[ends.video.fileno()] = partial(self._key_request, ends.video)
            else:
                self._readers[ends.video.fileno()] = self._displays[car].read
            self._new_address(car)
            for at, _ in self._convoy.moves[car][1::2]:
                self._at(at, partial(self._new_address, car))

    def run(self) -> None:
        gc.disable()
        while (now := self._clock.now()) < self._plan.settled:
            wait = min(0.1, max(0.0, self._timers[0][0] - now)) if self._timers else 0.1
            for ready in select.select(self._readers, [], [], wait)[0]:
                self._readers[ready]()
            while self._timers and self._timers[0][0] <= self._clock.now():
                heapq.heappop(self._timers)[2]()
        self._sockets.close()
        stop_prioritising()
        for display in self._displays.values():
            display.close()

    def _at(self, at: float, action: Callable[[], object]) -> None:
        heapq.heappush(self._timers, (at, next(self._order), action))

    def _film(self, due: float, lag: float) -> None:
        if self._clock.now() - due < 0.030:
            self._camera.film(lag)

    def _key_request(self, source: socket.socket) -> None:
        for _ in read_stamped(source, self._clock):
            self._camera.key_wanted = True

    def _broadcast(self, car: int) -> None:
        draw = self._draw
        for packet in _packets(self._ports[car].radio):
            aired = max(self._clock.now(), self._radio_free[car]) + len(packet) / _RADIO_BYTES_PER_S
            self._radio_free[car] = aired
            arrival = max(self._last_arrival[car], aired + draw.uniform(*DIRECT_DELAY))
            self._last_arrival[car], level = arrival, self._convoy.burst_loss(aired)
            if self._shared_fades.covers(aired):
                continue
            for other, ends in self._ports.items():
                if other != car and not self._fades[other].covers(aired) and draw.random() >= level:
                    overtaken = draw.uniform(0.001, 0.004) if draw.random() < 0.02 else 0
                    self._at(arrival + overtaken, partial(os.write, ends.radio, packet))

    def _new_address(self, car: int) -> None:
        """The old address stays open, because what relays still send to it is lost but billed."""
        public = self._public[car] = self._sockets.enter_context(stamped_socket(("0.0.0.0", 0)))
        self._readers[public.fileno()] = partial(self._downlink, car, public)

    def _failing(self, site: int, at: float) -> set[str]:
        return {f.kind for f in self._plan.faults if f.site == site and f.at <= at < f.until}

    def _copies(self, car: int, site: int, at: float, payload: bytes, cuts: set[str]) -> int:
        if len(payload) > _LARGEST_THAT_PASSES_A_LOSSY_RELAY:
            cuts = cuts | {"lossy"}
        if cuts & self._failing(site, at) or any(one.who == car and one.kind != "slow" and one.covers(at)
                                                 for one in self._convoy.cell):
            return 0
        return self._draw.choices((0, 1, 2), (0.001, 0.989, 0.01))[0]

    def _slowness(self, car: int, site: int, at: float) -> float:
        return (sum(one.amount for one in self._convoy.cell if one.who == car and one.covers(at))
                + RELAY_LAG * ("lag" in self._failing(site, at)))

    def _uplink(self, car: int) -> None:
        for packet in _packets(self._ports[car].modem):
            self._car_port[car], port = struct.unpack_from(">HH", packet, 20)
            relay = (socket.inet_ntoa(packet[16:20]), port)
            if relay in self._plan.addresses:
                now, site = self._clock.now(), self._plan.addresses.index(relay)
                self._at(now + self._up[car].delay(now) + self._slowness(car, site, now),
                         partial(self._reach_relay, car, self._public[car], relay, packet[28:]))

    def _reach_relay(self, car: int, public: socket.socket, relay: Address, payload: bytes) -> None:
        site = self._plan.addresses.index(relay)
        for _ in range(self._copies(car, site, self._clock.now(), payload, {"cut", "deaf"})):
            self._log.add("up", car, self._clock.now(), mark(payload))
            public.sendto(payload, relay)

    def _downlink(self, car: int, public: socket.socket) -> None:
        for at, payload, relay in read_stamped(public, self._clock):
            if relay not in self._plan.addresses:
                continue
            site = self._plan.addresses.index(relay)
            self._log.add("down", at, mark(payload))
            packet = _udp_packet(relay, self._car_port[car], payload)
            copies = self._copies(car, site, at, payload, {"cut", "mute"})
            for _ in range(copies if public is self._public[car] else 0):
                self._at(at + self._down[car].delay(at) + self._slowness(car, site, at),
                         partial(os.write, self._ports[car].modem, packet))
