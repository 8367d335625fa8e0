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
_LOSING_LOTS = 1311  # of 65,536


def _lot_at(car: int) -> int:
    """Where two bytes of ciphertext decide a datagram's fate, so that a capture shows what was lost."""
    return 100 + 2 * car


def loss_rule(port: int, car: int) -> str:
    """For nftables: 2% of large datagrams, at random."""
    return f"udp dport {port} udp length > 600 @th,{8 * (8 + _lot_at(car))},16 < {_LOSING_LOTS} drop"


def _is_lost(packet: Packet, car: int) -> bool:
    return packet.size - 20 > 600 and int.from_bytes(packet.payload[_lot_at(car):][:2], "big") < _LOSING_LOTS


@dataclass
class Frame:
    captured: float
    reference: int | None
    count: int = 0
    damaged: bool = False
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
        video = [(packet, said) for packet, said in heard
                 if said.kind == wire.VIDEO and said.stream in streams and packet.destination[1] == port]
        stamps = [(message.capture_stamp - video[0][1].capture_stamp) % _STAMP_SPAN / 1e6
                  for _, message in video]
        origin = min(packet.at - stamp for (packet, _), stamp in zip(video, stamps)) - _LEAVING
        for (packet, message), stamp in zip(video, stamps):
            (number, index), distance = message.packets[0], message.reference_distance
            frame = self.frames.setdefault(
                number, Frame(origin + stamp, number - distance if distance else None))
            frame.count = max(frame.count, message.count)
            if lossy and _is_lost(packet, car):
                frame.damaged = True
            else:
                frame.arrivals.setdefault(index, packet.at)

    def whole_frames_dropped(self) -> Iterator[tuple[float, int]]:
        """The deadline of each that came whole and in time, had its reference, and was not decoded."""
        for number in range(min(self.decoded), max(self.decoded)):
            frame = self.frames.get(number)
            if (frame and number not in self.decoded and frame.age_when_whole() < _LIFE - _DECODING
                    and (frame.reference is None or frame.reference in self.decoded)):
                yield frame.captured + _LIFE, number

    def lost_enough_to_blank(self, at: float) -> bool:
        """Four damaged frames in a row do that, with a fifth that is damaged too or a little slow."""
        lately = [frame for frame in self.frames.values() if at - _BLANK_AFTER - _LIFE < frame.captured < at]
        return "xxxx" in "".join("x" if frame.damaged else "." for frame in lately)

    def was_late_before(self, at: float) -> bool:
        frames = list(self.frames.values())[1:-1]  # the capture may have cut those two
        return any(frame.captured <= at and following.captured >= at - _BLANK_AFTER
                   and (frame.age_when_whole() > _LEAVING + _CONTROL_LATE
                        or following.captured - frame.captured > 1 / 30 + _CONTROL_LATE)
                   for frame, following in zip(frames, frames[1:]))
