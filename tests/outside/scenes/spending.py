"""Promise 3 for a scene, whose streams are known only from the air."""

from .. import air, budget
from ..verdict import Verdict
from .links import Traffic

_STAMPS_PER_S = 1e6
_GAP_THAT_ENDS_A_STREAM = 0.2

Spell = list[tuple[float, int]]


def spells(traffic: Traffic, sender: int, receivers: int) -> list[Spell]:
    """That car's streams, as capture times and sizes. Its quickest frame is taken to have left at once."""
    aired = air.broadcasts((sent.at, sent.message) for sent in traffic.aired if sent.car == sender)
    stamps = [(frame.capture_stamp - aired[0].capture_stamp) % 2**32 / _STAMPS_PER_S for frame in aired]
    offset = min((frame.began - stamp for frame, stamp in zip(aired, stamps)), default=0)
    found: list[Spell] = []
    for frame, stamp in zip(aired, stamps):
        if not found or stamp + offset - found[-1][-1][0] > _GAP_THAT_ENDS_A_STREAM:
            found.append([])
        found[-1].append((stamp + offset, frame.video_bytes(receivers)))
    return found


def check_cap(traffic: Traffic, convoy: list[int], verdict: Verdict) -> None:
    """The first car of `convoy` sends. No window is excused, however small its frames."""
    found = spells(traffic, convoy[0], len(convoy) - 1)
    datagrams = [sent for sent in traffic.up + traffic.down if sent.car in convoy]
    if datagrams and not found:
        verdict.fail("budget.no_stream_named", datagrams[0].at, f"car {convoy[0]} aired nothing")
    starts = [float("-inf"), *(spell[0][0] for spell in found[1:]), float("inf")]
    for spell, start, stop in zip(found, starts, starts[1:]):
        bill = budget.Bill([sent for sent in datagrams if start <= sent.at < stop])
        budget.check_stream(convoy[0], 0, spell, bill, verdict)
