"""Judges from a capture of the loopback whether direct video went on, frame by frame.

A control stream, which has no relay and loses nothing, runs on the same cores. While that is late too, the
machine is at fault, and there is no verdict.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from outside import wire
from outside.capture import Packet

_LIFE = 0.050
_DECODING = 0.010
_LEAVING = 0.010  # what a sender takes at best, which a capture cannot tell from its clock's offset
_CONTROL_LATE = 0.025
_BLANK_AFTER = 0.200
_STAMP_SPAN = 1 << 32


def loss_rule(port: int, car: int) -> str:
    """For nftables: the second packet of every eighth frame, which is 2% and cannot blank a view."""
    return f"udp dport {port} @th,64,8 {96 + wire.VIDEO} @th,189,3 {car % 8} @th,192,10 1 drop"


@dataclass
class Frame:
    captured: float
    reference: int | None
    count: int = 0
    arrivals: dict[int, float] = field(default_factory=dict)

    def age_when_whole(self) -> float:
        whole = 0 < self.count == len(self.arrivals)
        return max(self.arrivals.values()) - self.captured if whole else float("inf")


class Viewing:
    """What came to a viewer's radio port of the stream that it watched, and what it said it had decoded."""

    def __init__(self, packets: Iterable[Packet], car: int, port: int, lossy: bool) -> None:
        heard = [(packet, wire.parse(packet.payload, packet.size - 28)) for packet in packets]
        feedback = [said for _, said in heard if said.kind == wire.DIRECT_FEEDBACK and said.cars == [car]]
        streams = {said.stream for said in feedback}
        assert len(streams) == 1, f"car {car} watched {len(streams)} streams"
        self.decoded = {number for said in feedback for number in said.decoded}
        self.frames: dict[int, Frame] = {}
        video = [(packet.at, said) for packet, said in heard
                 if said.kind == wire.VIDEO and said.stream in streams and packet.destination[1] == port]
        stamps = [(message.capture_stamp - video[0][1].capture_stamp) % _STAMP_SPAN / 1e6
                  for _, message in video]
        origin = min(at - stamp for (at, _), stamp in zip(video, stamps)) - _LEAVING
        for (at, message), stamp in zip(video, stamps):
            (number, index), distance = message.packets[0], message.reference_distance
            frame = self.frames.setdefault(
                number, Frame(origin + stamp, number - distance if distance else None))
            frame.count = max(frame.count, message.count)
            if not lossy or (number % 8, index) != (car % 8, 1):
                frame.arrivals.setdefault(index, at)

    def whole_frames_dropped(self) -> Iterator[tuple[float, int]]:
        """The deadline of each that came whole and in time, had its reference, and was not decoded."""
        for number in range(min(self.decoded), max(self.decoded)):
            frame = self.frames.get(number)
            if (frame and number not in self.decoded and frame.age_when_whole() < _LIFE - _DECODING
                    and (frame.reference is None or frame.reference in self.decoded)):
                yield frame.captured + _LIFE, number

    def was_late_before(self, at: float) -> bool:
        frames = list(self.frames.values())[1:-1]  # the capture may have cut those two
        return any(frame.captured <= at and following.captured >= at - _BLANK_AFTER
                   and (frame.age_when_whole() > _LEAVING + _CONTROL_LATE
                        or following.captured - frame.captured > 1 / 30 + _CONTROL_LATE)
                   for frame, following in zip(frames, frames[1:]))
