"""What happens in a run and when, drawn from a seed, so that every machine works out the same plan.

Times here and in the records are seconds from the run's start.
"""

import itertools
import json
import random
from dataclasses import dataclass
from pathlib import Path

FPS = 30
VIDEO_BYTES_PER_S = 500_000
_THIN_BYTES_PER_S = 62_500
CAPTURE_DELAY = 0.003
LEG_DELAY = (0.0015, 0.020)
DIRECT_DELAY = (0.0015, 0.003)
FAULT_SPACING = 5.5
FAULT_LENGTH = 4.0
RELAY_LAG = 0.060
CUTS = ("cut", "deaf", "mute", "backhaul")
ON_THE_WAY = ("lag", "lossy")
PARKED, CHAINED, SHORT_SESSIONS, FAILING_CARS, ENCODED = _KINDS = range(5)
_MOVING = len(_KINDS)
_THIN_KINDS = (PARKED, _MOVING)

_SHUFFLED = [*CUTS, *ON_THE_WAY, "stop", "old", "empty", "pair", "stutter", "replaced", "twin", "grey pair"]
_ALONE = {"pair": "kill", "grey pair": "pause", "lossy": "briefly lossy"}
_ROUND = (2 + len(_SHUFFLED)) * FAULT_SPACING
# Kind, the car's place in its convoy, length and delay.
_CELL_TROUBLES = (("slow", 1, 4, 0.060), ("no service", 1, 1.5, 0), ("slow", 0, 4, 0.120),
                  ("dead", 0, 1.5, 0), ("slow", 1, 4, 0.025), ("dead", 1, 1.5, 0), ("slow", 0, 4, 0.060))
# Kind, length and delay.
_CAMERA_TROUBLES = (("lag", 3, 0.020), ("dark", 4, 0), ("lag", 3, 0.040), ("stall", 0.1, 0),
                    ("backlog", 0.6, 0), ("lag", 3, 0.100), ("stall", 1, 0), ("lag", 3, 0.250),
                    ("stall", 3.5, 0), ("backlog", 0.15, 0), ("lag", 3, 0.600), ("creep", 5, 0.120))
_LASTING_LAG, _LASTING_LAG_LENGTH = 2.5, 15
_LONE_CONVOY = len(_KINDS) + FAILING_CARS
_DAY = 86400

Address = tuple[str, int]


@dataclass(frozen=True)
class Fault:
    """What befalls a relay.

    kill, stop, pause   SIGKILL with a loss of power, SIGTERM, SIGSTOP
    cut, deaf, mute     nothing passes, nothing reaches it, nothing leaves it
    backhaul            it reaches only cars
    stutter             it runs for a few milliseconds at a time
    lag, lossy          what passes between it and cars is delayed, or is lost if it is large
    replaced, woken     it is paused while an empty one has its address; then that one dies, and it wakes
    twin                an empty one runs beside it, and the address goes to each in turn
    """

    kind: str
    site: int
    at: float
    until: float
    disk: str = "kept"


@dataclass(frozen=True)
class Absence:
    """A car is paused, or is killed and started again."""

    car: int
    killed: bool
    at: float
    until: float


@dataclass(frozen=True)
class Trouble:
    """What befalls a car's cell, camera or wall clock.

    slow                each cellular leg takes `amount` seconds more
    no service, dead    nothing passes; the car is told so, or is not
    lag, backlog        pictures come `amount` seconds late, or wait until the end; their timestamps are true
    creep               their lag builds up to `amount`, as behind an encoder that is too slow
    dark, stall         frames have a twentieth of their size, or there are none
    car, relay          that member's wall clock is `amount` seconds ahead
    """

    kind: str
    who: int
    at: float
    until: float
    amount: float = 0

    def covers(self, at: float) -> bool:
        return self.at <= at < self.until


@dataclass(frozen=True)
class Convoy:
    """The first car streams and the others watch. Unless it is CHAINED, the camera makes only key frames.

    In the `halved` spans of `filming` the camera gives half its rate, which is below its floor. A camera that
    `reports` sends an RTCP sender report each second. Any other's lags show only in its timestamps.
    """

    kind: int
    cars: list[int]
    filming: list[tuple[float, float]]
    halved: list[tuple[float, float]]
    moves: dict[int, list[tuple[float, int]]]
    bursts: list[tuple[float, float, float]]
    absences: list[Absence]
    cell: list[Trouble]
    camera: list[Trouble]
    bytes_per_s: int
    reports: bool = False

    @property
    def floor_percent(self) -> int:
        return 25 if self.kind == ENCODED else 90

    def site(self, car: int, at: float) -> int:
        return [site for when, site in self.moves[car] if when <= max(at, 0)][-1]

    def rate_share(self, at: float) -> float:
        if any(one.kind == "dark" and one.covers(at) for one in self.camera):
            return 0.05
        return 0.5 if any(start - 0.1 < at < stop + 0.1 for start, stop in self.halved) else 1

    def below_floor(self) -> list[tuple[float, float]]:
        """Spans in which the source has been under its floor for the last 1, 2 and 10 s."""
        return ([(start + 1, stop) for start, stop in self.halved]
                + [(one.at + 2, one.until) for one in self.camera if one.kind == "dark"])

    def burst_loss(self, at: float) -> float:
        return max((level for start, stop, level in self.bursts if start <= at < stop), default=0)


class Plan:
    """Rounds of faults under traffic, a quiet time, and then every relay killed and two disks lost.

    An `epilogue` of that many seconds may follow the rounds. In it some cameras stay far behind. The last
    site is left to one convoy, and its relay and one of those cars have wrong dates at once.

    In a `thin` plan every stream has 0.5 Mbps and three receivers. Only relays fail, and one at a time.
    """

    def __init__(self, seed: int, rounds: int, convoys: int, epilogue: int, addresses: list[str],
                 thin: bool = False) -> None:
        self.seed, self.thin = seed, thin
        self.addresses: list[Address] = [(a.split(":")[0], int(a.split(":")[1])) for a in addresses]
        self.sites = range(len(addresses))
        self._epilogue = epilogue
        self._rounds_stop = 3 + rounds * _ROUND
        self.cameras_stop = self._rounds_stop + epilogue
        self.closing = 0.6 * self.cameras_stop
        self.cars_stop = self.cameras_stop + 2
        self.settled = self.cars_stop + 4
        self.blackout = self.settled + 5
        self.end = self.blackout + 9
        draw = random.Random(seed)
        self.convoys: list[Convoy] = []
        for kind in itertools.islice(itertools.cycle(_THIN_KINDS if thin else _KINDS), convoys):
            self.convoys.append(self._convoy(draw, kind))
        self.faults: list[Fault] = []
        for number in range(rounds):
            self._add_round(draw, 3 + number * _ROUND)
        self.two_wrong_dates: list[Trouble] = []
        if epilogue:
            self._add_two_wrong_dates(draw)
        disks = {self.faults[0].site: "old"}
        disks[draw.choice([site for site in self.sites if site not in disks])] = "empty"
        self.faults += [Fault("kill", site, self.blackout, self.blackout + 0.5, disks.get(site, "kept"))
                        for site in self.sites]
        self.wrong_dates = self._single_wrong_dates() + self.two_wrong_dates

    @staticmethod
    def load(folder: Path) -> "Plan":
        return Plan(**json.loads((folder / "plan.json").read_text()))

    def wrong_date(self, kind: str, who: int) -> Trouble | None:
        return next((one for one in self.wrong_dates if (one.kind, one.who) == (kind, who)), None)

    def _single_wrong_dates(self) -> list[Trouble]:
        """One clock at a time, and never so far ahead that credentials expire. The first starts wrong."""
        parked = self.convoys[PARKED].site(1, 0)
        turns = [("car", self.convoys[CHAINED].cars[1], 40), ("relay", parked, -3),
                 ("car", self.convoys[SHORT_SESSIONS].cars[0], -400), ("relay", int(parked == 0), 2)]
        length = self._rounds_stop / len(turns)
        return [Trouble(kind, who, turn * length if turn else -60, (turn + 1) * length - 4, days * _DAY)
                for turn, (kind, who, days) in enumerate(turns)]

    def _add_two_wrong_dates(self, draw: random.Random) -> None:
        """The relay restarts, so it has heard no other car's clock, and at first the car's peer is offline.

        Both clocks are put right under load.
        """
        at, site, convoy = self._rounds_stop, self.sites[-1], self.convoys[_LONE_CONVOY]
        car, peer = draw.sample(convoy.cars, 2)
        self.faults.append(Fault("kill", site, at, at + FAULT_LENGTH))
        convoy.cell.append(Trouble("no service", peer, at + FAULT_LENGTH - 1, at + self._epilogue / 2))
        self.two_wrong_dates = [
            Trouble(kind, who, at + 1, self.cameras_stop - draw.uniform(3, 8), days * _DAY)
            for kind, who, days in (("relay", site, -3), ("car", car, 40))]

    def _next_site(self, draw: random.Random, until: float) -> int:
        """For the convoy that is being drawn, which may stay there until then."""
        sites = self.sites
        if self._epilogue and until > self._rounds_stop:
            if len(self.convoys) == _LONE_CONVOY and draw.random() < 0.75:
                return sites[-1]
            sites = sites[:-1]
        return draw.choices(sites, [1 / (1 + site) for site in sites])[0]

    def _convoy(self, draw: random.Random, kind: int) -> Convoy:
        first = 1 + sum(len(convoy.cars) for convoy in self.convoys)
        cars = list(range(first, first + (4, 3, 2, 2, 3, 4)[kind]))
        site = self._next_site(draw, self.cameras_stop if kind == PARKED else 0)
        moves = {car: [(0.0, site)] for car in cars}
        at = 0.0
        while kind != PARKED and (at := at + draw.uniform(2, 5)) < self.cameras_stop:
            site = self._next_site(draw, at + 6)
            for car in cars:
                moves[car].append((at + draw.uniform(0, 1), site))
        filming = [(0.0, self.cameras_stop)]
        if kind == SHORT_SESSIONS:
            filming, at = [], 0.0
            while at < self.cameras_stop:
                filming.append((at, min(at + draw.choice((0.3, 1, 3, 6, 12)), self.cameras_stop)))
                at = filming[-1][1] + draw.uniform(0.3, 0.8)
        bursts, at = [], draw.uniform(-10, 0)
        gap, levels = ((6, 16), (0.2, 0.4, 0.6, 0.9)) if kind == ENCODED else ((15, 35), (0.1, 0.2, 0.5, 1.0))
        while (at := at + draw.uniform(*gap)) < self.cameras_stop:
            bursts.append((at, at + draw.uniform(1, 4), draw.choice(levels)))
        absences = self._absences(cars) if kind == FAILING_CARS else []
        for absence in absences:
            if absence.killed and absence.car == first:
                filming[-1:] = [(filming[-1][0], absence.at), (absence.until + 1, self.cameras_stop)]
        halved = [(start, stop) for start, stop in filming if stop - start > 2.5 and kind == SHORT_SESSIONS]
        cell = [Trouble(what, cars[place], at, at + length, delay) for at, (what, place, length, delay)
                in zip(self._every(draw, 13), itertools.cycle(_CELL_TROUBLES))
                if kind in (PARKED, CHAINED, ENCODED) and not self.thin]
        camera = [Trouble(what, first, at, at + length, delay) for at, (what, length, delay)
                  in zip(self._every(draw, 11 if kind == CHAINED else 22), itertools.cycle(_CAMERA_TROUBLES))
                  if kind == CHAINED or kind == ENCODED and what != "dark"]
        if self._epilogue and camera:
            at = self._rounds_stop + draw.uniform(2, 5)
            camera.append(Trouble("lag", first, at, at + _LASTING_LAG_LENGTH, _LASTING_LAG))
        return Convoy(kind, cars, filming, halved[1::4], moves, bursts, absences, cell, camera,
                      _THIN_BYTES_PER_S if self.thin else VIDEO_BYTES_PER_S,
                      kind in (PARKED, ENCODED, _MOVING))

    def _every(self, draw: random.Random, period: int) -> list[float]:
        return [at + draw.uniform(0, 5) for at in range(6, int(self._rounds_stop) - 10, period)]

    def _absences(self, cars: list[int]) -> list[Absence]:
        draw = random.Random(f"{self.seed} absences {cars}")
        turns = itertools.cycle((car, killed) for killed in (False, True) for car in cars)
        times = [at + draw.random() for at in range(4, int(self.cameras_stop) - 4, 6)]
        return [Absence(car, killed, at, at + 0.12) for at, (car, killed) in zip(times, turns)]

    def _add_round(self, draw: random.Random, start: float) -> None:
        """Faults aim at senders' relays. The very first leaves the copy that comes back as an old disk.

        A lossy relay lasts through the next fault too, as only its want of rescues can give it away.
        """
        for slot, kind in enumerate(["kill", "pause", *draw.sample(_SHUFFLED, len(_SHUFFLED))]):
            at = start + slot * FAULT_SPACING + draw.uniform(0, 0.5)
            until, convoy = at + FAULT_LENGTH, draw.choice(self.convoys)
            site = convoy.site(convoy.cars[0], at)
            other = draw.choice([other for other in self.sites if abs(other - site) == 1])
            kind = _ALONE.get(kind, kind) if self.thin else kind
            self.faults += {
                "old": [Fault("kill", self.faults[0].site if self.faults else site, at, until, "old")],
                "empty": [Fault("kill", site, at, until, "empty")],
                "pair": [Fault("kill", site, at, until), Fault("pause", other, at, until)],
                "grey pair": [Fault("stutter", site, at, until), Fault("lag", other, at, until)],
                "lossy": [Fault("lossy", site, at, min(until + FAULT_SPACING, self._rounds_stop))],
                "briefly lossy": [Fault("lossy", site, at, until)],
                "replaced": [Fault("replaced", site, at, at + 3), Fault("woken", site, at + 3, at + 5)],
            }.get(kind, [Fault(kind, site, at, until)])
