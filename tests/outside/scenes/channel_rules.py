"""What docs/channel.md promises: fair shares, tenure and warning. The cap and failover must hold as well."""

from itertools import permutations
from math import inf

from .. import wire
from ..budget import Tally
from ..record import Span
from ..verdict import Verdict
from ..viewer import LIMIT, round_trips
from . import spending
from .channel import FULL, FULL_PERCENT, PHASE, ROOMY, ROOMY_PERCENT, Channel, cars_of
from .links import airtime
from .spending import Spell

_TENURE, _WARNING = 30.0, 5.0
# A stream may keep its floor for the 10 s of its open windows, so shares are measured after that.
_SETTLED_AFTER = 11
# Our airtime is a model of the radio, and the product has its own.
_AIRTIME_TOLERANCE = 1.1
# For word to cross a lossy radio, or for a stream to start.
_NEWS = 1.0


def _check_shares(scene: Channel, convoys: list[list[int]], percent: int, start: float, stop: float,
                  verdict: Verdict) -> None:
    """Only streams that were on the air throughout are compared."""
    cars = cars_of(convoys)
    aired = [sent for sent in scene.traffic.aired if sent.car in cars and start <= sent.at < stop]
    busy = sum(airtime(sent.size) for sent in aired if sent.message.kind == wire.VIDEO) / (stop - start)
    verdict.keep_worst(f"channel.busy_share_max_of_{percent}_percent", busy)
    if busy > percent / 100 * _AIRTIME_TOLERANCE:
        verdict.fail("channel.over_its_share", start, f"video took {busy:.1%} of the time, for {percent}%")
    rates = {convoy[0]: Tally(spell).between(start, stop) * 8e-6 / (stop - start) for convoy in convoys
             for spell in _spells(scene, convoy) if spell[0][0] < start and stop - 0.1 < spell[-1][0]}
    for car, rate in rates.items():
        mean = sum(rates.values()) / len(rates)
        verdict.keep_least("channel.rate_over_mean_min", rate / mean)
        verdict.keep_least(f"channel.mbps_min_among_{len(rates)}_in_{percent}_percent", rate)
        if rate < mean * 2 / 3:
            verdict.fail("channel.unfair_rate", start, f"car {car} had {rate:.2f} Mbps, of a mean {mean:.2f}")
        if convoys is not FULL and rate < 3.5 and busy < percent / 200:
            verdict.fail("channel.narrowed_for_nothing", start, f"car {car} had {rate:.2f} Mbps")
    if convoys is not FULL and len(rates) < len(convoys):
        verdict.fail("channel.no_place_despite_room", start, f"only cars {list(rates)} kept sending")


def _spells(scene: Channel, convoy: list[int]) -> list[Spell]:
    return spending.spells(scene.traffic, convoy[0], len(convoy) - 1)


def _check_said(scene: Channel, cars: list[int], start: float, stop: float, words: str, clause: str,
                verdict: Verdict) -> None:
    for status in (one for one in scene.statuses if one.car in cars and start < one.at < stop):
        verdict.figures[f"channel.statuses_with_{words.replace(' ', '_')}"] += 1
        if words not in status.trouble + status.reason:
            verdict.fail(clause, status.at, f"car {status.car} said {status.trouble + status.reason!r}")


def _waits(scene: Channel, convoy: list[int]) -> list[Span]:
    spells = _spells(scene, convoy)
    return list(zip([scene.start] + [spell[-1][0] for spell in spells],
                    [spell[0][0] for spell in spells] + [scene.stop]))


def _check_order(scene: Channel, verdict: Verdict) -> None:
    waits = [(convoy[0], *wait) for convoy in FULL for wait in _waits(scene, convoy)]
    for (car, since, until), (other, other_since, other_until) in permutations(waits, 2):
        if other_since + _NEWS < since < until < other_until - _NEWS:
            verdict.fail("channel.out_of_turn", until, f"car {car} had waited since {since:.1f} s, and car "
                         f"{other} since {other_since:.1f} s")


def _check_places(scene: Channel, convoy: list[int], verdict: Verdict) -> None:
    """Fewer wait than send, so nobody need wait for more than one tenure and its warning."""
    spans = [(spell[0][0], spell[-1][0]) for spell in _spells(scene, convoy)]
    for first, last in (span for span in spans if span[1] < scene.stop - 0.1):
        verdict.keep_least("channel.tenure_s_min", last - first)
        if last - first < _TENURE:
            verdict.fail("channel.cut_off", last, f"car {convoy[0]}, after {last - first:.2f} s")
        _check_said(scene, convoy[1:], last - _WARNING + _NEWS / 2, last - 0.1, "give up",
                    "channel.no_warning", verdict)
    for since, until in _waits(scene, convoy):
        verdict.keep_worst("channel.wait_s_max", until - since)
        if until - since > _TENURE + _WARNING + 5 * _NEWS:
            verdict.fail("channel.starved", since, f"car {convoy[0]} waited {until - since:.1f} s")
        _check_said(scene, convoy, since + 2 * _NEWS, until - 2 * _NEWS, "is full",
                    "channel.waiting_not_said", verdict)


def _check_failover(scene: Channel, convoy: list[int], verdict: Verdict) -> None:
    """Every stream that is on the air must have a round trip, whichever relay it had been using."""
    datagrams = [sent for sent in scene.traffic.up + scene.traffic.down if sent.car in convoy]
    for car in convoy[1:]:
        trips = round_trips(datagrams, convoy[0], car, lambda at: 0)
        for spell in _spells(scene, convoy):
            for site, at in scene.faults:
                if spell[0][0] + _NEWS < at and at + LIMIT < spell[-1][0]:
                    back = min((end for first, end in trips if first >= at), default=inf)
                    verdict.keep_worst("failover.ms_max", min(back - at, 1e6) * 1000)
                    if back - at > LIMIT:
                        verdict.fail("failover.no_repair_path", at,
                                     f"car {car} waited {back - at:.3f} s after relay {site} failed")


def judge(scene: Channel) -> Verdict:
    verdict = Verdict()
    for phase, watched in enumerate(scene.watched):
        start, stop = (scene.start + phase * PHASE + after for after in (_SETTLED_AFTER, PHASE - 0.2))
        _check_shares(scene, ROOMY[:watched], ROOMY_PERCENT, start, stop, verdict)
        _check_shares(scene, FULL, FULL_PERCENT, start, stop, verdict)
    _check_order(scene, verdict)
    for convoy in FULL:
        _check_places(scene, convoy, verdict)
    for convoy in ROOMY + FULL:
        spending.check_cap(scene.traffic, convoy, verdict)
        _check_failover(scene, convoy, verdict)
    verdict.demand("channel.statuses_with_give_up", "channel.statuses_with_is_full", "failover.ms_max")
    for case in scene.bad_exits:
        verdict.fail("process.bad_exit", 0, case)
    return verdict
