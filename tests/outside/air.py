"""The frames on the air, put together from the clear headers of their packets."""

from collections.abc import Iterable
from dataclasses import dataclass, field

from . import wire

# A piece has its flags, its index, a length of one to three bytes, and a tag for each receiver.
_PIECE_HEADER_BYTES = (3, 5)
_COVERAGE_BYTES = 13


@dataclass
class Broadcast:
    """One frame as its sender aired it. `count` stays 0 if its last piece never left."""

    stream: int
    name: int
    began: float
    capture_stamp: int
    reference_distance: int
    indexes: set[int] = field(default_factory=set)
    count: int = 0
    payload_bytes: int = 0
    pieces_seen: int = 0

    @property
    def whole(self) -> bool:
        return len(self.indexes) == self.count

    def could_hold(self, video_bytes: int, receivers_max: int) -> bool:
        """A header shows only the first piece that begins in its packet, so one more may be hidden."""
        least, most = _PIECE_HEADER_BYTES
        video_bytes += _COVERAGE_BYTES  # Our camera's flat grey is unverified, which every frame must say.
        return any(pieces * least <= self.payload_bytes - video_bytes - pieces * tags * wire.TAG_BYTES
                   <= pieces * most
                   for pieces in (self.pieces_seen, self.pieces_seen + 1)
                   for tags in range(receivers_max + 1))

    def video_bytes(self, receivers: int) -> int:
        """For a frame of the car's own encoder, whose size nobody else knows."""
        return (self.payload_bytes - _COVERAGE_BYTES
                - self.pieces_seen * (_PIECE_HEADER_BYTES[1] + receivers * wire.TAG_BYTES))


def broadcasts(aired: Iterable[tuple[float, wire.Message]]) -> list[Broadcast]:
    found: dict[tuple[int, int], Broadcast] = {}
    for at, message in aired:
        if message.kind != wire.VIDEO:
            continue
        name, index = message.packets[0]
        if (message.stream, name) not in found:
            found[message.stream, name] = Broadcast(message.stream, name, at, message.capture_stamp,
                                                    message.reference_distance)
        frame = found[message.stream, name]
        frame.indexes.add(index)
        frame.count = max(frame.count, message.count)
        frame.payload_bytes += message.payload_bytes
        frame.pieces_seen += message.begins_piece
    return list(found.values())
