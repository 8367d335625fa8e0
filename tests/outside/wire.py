"""Reads the clear parts of datagrams, as src/wire/README.md lays them out."""

from dataclasses import dataclass, field

VIDEO, DIRECT_FEEDBACK = 4, 6
ATTACH, CALL, UPLOAD, RELEASE, PROBE_UP, ANSWER_UP = 8, 9, 10, 11, 12, 13
ATTACHED, REPLY, REPAIR, PROBE_DOWN, ANSWER_DOWN = 16, 17, 18, 19, 20
NO_DAY = 65535
TAG_BYTES = 12
_VERSION = 3
_NO_PIECE = 2047
_TURN_BYTES = 3
_CREDENTIAL_BYTES = 142


@dataclass(frozen=True)
class Entry:
    """A car's own running total, or a relay's count of downlinks that the car passes on."""

    stream: int
    day: int
    site: int
    writer: int | None
    up: int
    down: int
    by_relay: bool


@dataclass
class Message:
    """`packets` are the (frame, index) carried, granted or asked for. `number` ties answer to probe.

    A request in `rests` is for that packet and all after it. A packet's `count` is 0 while its frame is
    unfinished. `stream` is without its `day`, under which the datagram is billed. `report` numbers a car's
    `entries`, or names those that a relay has saved. `writers` names the present run of each car that
    attaches or is invited.
    """

    kind: int
    stream: int
    day: int = 0
    packets: list[tuple[int, int]] = field(default_factory=list)
    rests: list[tuple[int, int]] = field(default_factory=list)
    count: int = 0
    capture_stamp: int = 0
    reference_distance: int = 0
    payload_bytes: int = 0
    begins_piece: bool = False
    cars: list[int] = field(default_factory=list)
    number: int | None = None
    report: int | None = None
    entries: list[Entry] = field(default_factory=list)
    writers: dict[int, int] = field(default_factory=dict)


def split_day(stream: int) -> tuple[int, int]:
    """The UTC day in a `stream` field, and the stream's name."""
    return divmod(stream, 1 << 48)


class _Reader:
    def __init__(self, data: bytes) -> None:
        self._data, self._at = data, 0

    def take(self, size: int) -> bytes:
        self._at += size
        if self._at > len(self._data):
            raise ValueError(f"a datagram is shorter than its documented layout: {self._data.hex()}")
        return self._data[self._at - size:self._at]

    def taken(self) -> int:
        return self._at

    def number(self, size: int) -> int:
        return int.from_bytes(self.take(size), "big")

    def var(self) -> int:
        byte = self.number(1)
        return byte if byte < 128 else byte - 128 + (self.var() << 7)

    def indexes(self) -> list[int]:
        size = self.var()
        first = self.var() if size else 0
        bitmap = int.from_bytes(self.take(size), "little")
        return [first + bit for bit in range(8 * size) if bitmap >> bit & 1]


def _packet(reader: _Reader, message: Message) -> None:
    frame, place = reader.number(4), reader.number(4)
    message.packets = [(frame, place >> 22)]
    message.count = 0 if place >> 11 & 1 else place >> 12 & 1023
    message.begins_piece = place & _NO_PIECE != _NO_PIECE
    message.capture_stamp, message.reference_distance = reader.number(4), reader.number(2)


def _feedback(reader: _Reader, message: Message) -> None:
    flags = reader.take(9)[4]
    reader.var()
    reader.take(5)
    reader.take(8 if flags & 32 else 0)
    reader.take(8 if flags & 128 else 0)
    for _ in range(reader.take(3)[2] if flags & 64 else 0):
        frame, kind = reader.number(4), reader.number(1)
        indexes = reader.indexes() + (reader.indexes() if kind & 1 else [])
        message.packets += [(frame, index) for index in indexes]
        if kind & 2 or not indexes:
            message.rests.append((frame, max(indexes, default=0)))


def _entry(reader: _Reader, message: Message) -> Entry:
    flags = reader.number(1)
    day, stream = split_day(reader.number(8)) if flags & 1 else (message.day, message.stream)
    day = reader.number(2) if flags & 4 else day
    site, writer = reader.number(2), reader.number(8) if flags & 2 else None
    entry = Entry(stream, day, site, writer, reader.var(), reader.var(), bool(flags & 16))
    video_counts = reader.var().bit_count() if flags & 8 else 0
    for _ in range(video_counts + (2 if flags & 64 else 0)):
        reader.var()
    return entry


def _heartbeat(reader: _Reader, message: Message) -> None:
    if not reader.number(1) & 4:
        return
    message.report, flags = reader.number(2), reader.number(1)
    reader.take(4 if flags & 0x80 else 0)
    if flags & 0x20:
        reader.var()
        reader.take(4)
        reader.var()
    message.entries = [_entry(reader, message) for _ in range(flags & 0x1F)]


def _reply(reader: _Reader, message: Message) -> None:
    flags = reader.take(5)[0]
    reader.take((12 if flags & 8 else 0) + (5 if flags & 16 else 0))
    message.report = reader.number(2) & 0x7FFF if flags & 32 else None
    if flags & 64:
        reader.var()


def _grant(reader: _Reader, message: Message) -> None:
    reader.take(8)
    message.cars = [reader.number(4) for _ in range(reader.number(1))]
    if message.kind == UPLOAD:
        _packet(reader, message)
    else:
        frame = reader.number(4)
        message.packets = [(frame, index) for index in reader.indexes()]


def _name_prober(reader: _Reader, message: Message) -> None:
    message.cars, message.number = [reader.number(4)], reader.var() % 65536


def _probe_up(reader: _Reader, message: Message) -> None:
    _name_prober(reader, message)
    _heartbeat(reader, message)
    flags = reader.number(1)
    if flags & 2:
        reader.var()
        reader.take(2)
        reader.var()
    if flags & 4:
        reader.var()
        _feedback(reader, message)


def _answer(reader: _Reader, message: Message) -> None:
    message.number = reader.number(2) if reader.number(1) & 1 else None


def _name_writer(reader: _Reader, message: Message) -> None:
    car = reader.number(4)
    message.writers[car] = reader.number(8)


def _from_sender(reader: _Reader, message: Message) -> None:
    reader.var()
    if message.kind in (UPLOAD, RELEASE):
        _grant(reader, message)
        return
    _heartbeat(reader, message)
    if message.kind == ANSWER_UP:
        message.cars = [reader.number(4)]
        _answer(reader, message)
        return
    for _ in range(reader.number(1)):
        _name_writer(reader, message)
        reader.var()
        reader.take(_CREDENTIAL_BYTES if reader.number(1) & 1 else 0)


def _from_relay(reader: _Reader, message: Message) -> None:
    reader.take(2)
    if message.kind != ATTACHED:
        reader.var()
    if message.kind == REPAIR:
        _packet(reader, message)
        return
    _reply(reader, message)
    if message.kind == PROBE_DOWN:
        _name_prober(reader, message)
    elif message.kind == ANSWER_DOWN:
        _answer(reader, message)


def parse(data: bytes, size: int) -> Message:
    """`data` may be only the start of a datagram whose payload has `size` bytes."""
    reader = _Reader(data)
    version, kind = divmod(reader.number(1), 32)
    if version != _VERSION:
        raise ValueError(f"a datagram is not of version {_VERSION}: {data.hex()}")
    day, stream = split_day(reader.number(8))
    message = Message(kind, stream, day)
    if kind == VIDEO:
        reader.take(_TURN_BYTES)
        _packet(reader, message)
        message.payload_bytes = size - reader.taken() - TAG_BYTES
    elif kind == DIRECT_FEEDBACK:
        message.cars = [reader.number(4)]
        _feedback(reader, message)
    elif kind == ATTACH:
        reader.take(2)
        _name_writer(reader, message)
    elif kind == PROBE_UP:
        _probe_up(reader, message)
    elif CALL <= kind <= ANSWER_UP:
        _from_sender(reader, message)
    elif ATTACHED <= kind <= ANSWER_DOWN:
        _from_relay(reader, message)
    return message
