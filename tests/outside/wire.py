"""Reads the clear parts of datagrams, as docs/protocol.md lays them out."""

from dataclasses import dataclass, field

VIDEO, DIRECT_FEEDBACK = 4, 6
ATTACH, HEARTBEAT, UPLOAD, RELEASE, FEEDBACK_UP, NOTICE_UP = 8, 9, 10, 11, 12, 13
ATTACHED, REPLY, REPAIR, FEEDBACK_DOWN, NOTICE_DOWN = 16, 17, 18, 19, 20
WHOLE_FRAME = -1
NO_DAY = 65535
PACKET_VIDEO_BYTES = 1156
RECEIVER_TAG_BYTES = 36
_VERSION = 2
_VIDEO_OVERHEAD = 1 + 8 + 14 + 12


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
    """`packets` are the (frame, index) carried, granted or asked for. `number` ties answer to question.

    `stream` is without its `day`, under which the datagram is billed. `report` numbers a car's `entries`, or
    names those that a relay has saved.
    """

    kind: int
    stream: int
    day: int = 0
    packets: list[tuple[int, int]] = field(default_factory=list)
    count: int = 0
    reference_distance: int = 0
    video_bytes: int = 0
    cars: list[int] = field(default_factory=list)
    number: int | None = None
    report: int | None = None
    entries: list[Entry] = field(default_factory=list)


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
    message.packets = [(reader.number(4), reader.number(2))]
    message.count = reader.number(2)
    message.reference_distance = reader.number(6) % 65536


def _feedback(reader: _Reader, message: Message) -> None:
    message.number, flags = reader.number(4) % 65536, reader.number(1)
    reader.take(4)
    reader.var()
    reader.take(4)
    reader.take(8 if flags & 32 else 0)
    reader.take(8 if flags & 128 else 0)
    for _ in range(reader.take(3)[2] if flags & 64 else 0):
        frame, doubtful = reader.number(4), reader.number(1) & 1
        indexes = reader.indexes() + (reader.indexes() if doubtful else [])
        message.packets += [(frame, index) for index in indexes or [WHOLE_FRAME]]


def _entry(reader: _Reader, message: Message) -> Entry:
    flags = reader.number(1)
    day, stream = split_day(reader.number(8)) if flags & 1 else (message.day, message.stream)
    day = reader.number(2) if flags & 4 else day
    site, writer = reader.number(2), reader.number(8) if flags & 2 else None
    entry = Entry(stream, day, site, writer, reader.var(), reader.var(), bool(flags & 32))
    for _ in range((3 if flags & 8 else 0) + (1 if flags & 16 else 0)):
        reader.var()
    return entry


def _heartbeat(reader: _Reader, message: Message) -> None:
    flags = reader.number(1)
    reader.take(4 if flags & 8 else 0)
    reader.take(142 if flags & 16 else 0)
    if flags & 32:
        message.report = reader.number(2)
        message.entries = [_entry(reader, message) for _ in range(reader.number(1))]


def _reply(reader: _Reader, message: Message) -> None:
    flags = reader.number(1)
    reader.take(9)
    message.report = reader.number(2) if flags & 4 else None
    if flags & 16:
        reader.var()
    reader.take(reader.number(1) if flags & 8 else 0)


def _grant(reader: _Reader, message: Message) -> None:
    reader.take(8)
    message.cars = [reader.number(4) for _ in range(reader.number(1))]
    if message.kind == UPLOAD:
        _packet(reader, message)
    else:
        frame = reader.number(4)
        message.packets = [(frame, index) for index in reader.indexes()]


def _carried(reader: _Reader, message: Message) -> None:
    message.cars = [reader.number(4)]
    if message.kind in (NOTICE_UP, NOTICE_DOWN):
        answers, echo = reader.take(5)[4] & 1, reader.number(2)
        message.number = echo if answers else None
    else:
        _feedback(reader, message)


def parse(data: bytes, size: int) -> Message:
    """`data` may be only the start of a datagram whose payload has `size` bytes."""
    reader = _Reader(data)
    version, kind = divmod(reader.number(1), 32)
    if version != _VERSION:
        raise ValueError(f"a datagram is not of version {_VERSION}: {data.hex()}")
    day, stream = split_day(reader.number(8))
    message = Message(kind, stream, day)
    if HEARTBEAT <= kind <= NOTICE_UP:
        reader.take(8)
    elif REPLY <= kind <= NOTICE_DOWN:
        reader.take(6)
    if kind in (HEARTBEAT, FEEDBACK_UP, NOTICE_UP):
        _heartbeat(reader, message)
    elif kind in (REPLY, FEEDBACK_DOWN, NOTICE_DOWN):
        _reply(reader, message)
    if kind in (VIDEO, REPAIR):
        _packet(reader, message)
        message.video_bytes = size - _VIDEO_OVERHEAD if kind == VIDEO else 0
    elif kind in (DIRECT_FEEDBACK, FEEDBACK_UP, FEEDBACK_DOWN, NOTICE_UP, NOTICE_DOWN):
        _carried(reader, message)
    elif kind in (UPLOAD, RELEASE):
        _grant(reader, message)
    return message
