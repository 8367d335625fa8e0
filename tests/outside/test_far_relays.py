"""Shows that the verdict does not depend on the relays' machine having the cars' clock."""

import re
import unittest
from collections.abc import Callable
from dataclasses import replace

from . import relay_side, repairs, wire
from .capture import Packet, mark
from .doctoring import as_recorded, original
from .machine import BrokenRecord
from .plan import PARKED
from .record import Record
from .verdict import Verdict


class FarRelays(unittest.TestCase):
    """Doctors what was captured at the relays' ports, and then gives their machine another clock."""

    # Seconds ahead, and the rate at which that grows.
    CLOCKS = ((0.0, 0.0), (0.030, 80e-6), (-0.030, -80e-6), (-3600.0, 20e-6))

    def setUp(self) -> None:
        self.drives = [replace(drive, arrivals=dict(drive.arrivals)) for drive in as_recorded().drives]
        self.sites = [replace(site, sent=list(site.sent), stalls=[]) for site in as_recorded().sites]
        self.drive = self.drives[PARKED]
        repair = next(one for one in original().drives[PARKED].down
                      if one.message.kind == wire.REPAIR and one.at > 30)
        self.frame = self.drive.on_air[repair.message.stream, repair.message.packets[0][0]]
        self.site = self.sites[repair.site]
        self.repair = next(one for one in self.site.sent if mark(one.payload) in self.drive.arrivals
                           and wire.parse(one.payload, one.size - 28) == repair.message)

    def send(self, left: float, transit: float | None) -> None:
        """The repair leaves with `left` seconds to go, and takes `transit` to the cars' machine, if ever."""
        at, key = self.frame.deadline - left, mark(self.repair.payload)
        self.site.sent[self.site.sent.index(self.repair)] = self.repair._replace(at=at)
        del self.drive.arrivals[key]
        if transit is not None:
            self.drive.arrivals[key] = at + transit

    def on_clock(self, reading: Callable[[float], float]) -> Record:
        def stamped(packets: list[Packet]) -> list[Packet]:
            return [one._replace(at=reading(one.at)) for one in packets]

        return relay_side.joined(replace(as_recorded(), drives=self.drives, sites=[
            replace(site, sent=stamped(site.sent), received=stamped(site.received),
                    stalls=[(reading(start), reading(stop)) for start, stop in site.stalls],
                    faults={at: (reading(start), reading(stop)) for at, (start, stop) in site.faults.items()})
            for site in self.sites]))

    def assert_found(self, clause: str, cases: int) -> None:
        """Counts only the cases of the doctored frame, on each clock."""
        for ahead, rate in self.CLOCKS:
            joined, verdict = self.on_clock(lambda at: at + ahead + rate * at), Verdict()
            repairs.check(replace(joined, drives=[joined.drives[PARKED]]), verdict)
            found = [case for case in verdict.violations[clause]
                     if re.search(rf"frame {self.frame.number}\b", case)]
            self.assertEqual(len(found), cases, f"{ahead} s ahead: {found}")

    def test_late_by_ten_microseconds(self) -> None:
        self.send(0.00149, 0.0)
        self.assert_found("late_sent.downlink", 1)

    def test_late_and_lost_in_a_partition(self) -> None:
        self.send(0.00149, None)
        for drive in self.drives:
            drive.arrivals = {key: at for key, at in drive.arrivals.items()
                              if abs(at - self.frame.deadline) > 2}
        self.assert_found("late_sent.downlink", 1)

    def test_late_when_one_direction_is_slower(self) -> None:
        """Halving the round trip would put this one 2.5 ms too soon."""
        self.send(0.00149, 0.0)
        for drive in self.drives:
            drive.departures = {key: (at - 0.005, car) for key, (at, car) in drive.departures.items()}
        self.assert_found("late_sent.downlink", 1)

    def test_the_networks_delay_is_not_the_relays(self) -> None:
        self.send(0.004, 0.085)
        self.assert_found("late_sent.downlink", 0)

    def test_a_stall_is_on_the_relays_clock_too(self) -> None:
        self.send(-0.010, 0.0)
        self.site.stalls = [(self.frame.captured, self.frame.deadline + 0.009)]
        self.assert_found("late_sent.downlink", 0)
        self.site.stalls = [(self.frame.deadline - 0.00149, self.frame.deadline + 0.009)]
        self.assert_found("late_sent.downlink", 1)

    def test_a_second_copy_that_never_arrived_is_counted_and_billed(self) -> None:
        self.site.sent.append(self.repair._replace(payload=self.repair.payload[:-12] + bytes(12)))
        self.assert_found("once.sent_twice", 1)
        before, after = (sum(one.size for one in whole.drives[PARKED].down)
                         for whole in (original(), self.on_clock(float)))
        self.assertEqual(after - before, self.repair.size)

    def test_a_fault_is_on_the_relays_clock_too(self) -> None:
        for ahead, rate in self.CLOCKS:
            spans = self.on_clock(lambda at: at + ahead + rate * at).drives[PARKED].faults
            for fault, (began, applied) in original().drives[PARKED].faults.items():
                self.assertAlmostEqual(spans[fault][0], began, delta=0.002)
                self.assertAlmostEqual(spans[fault][1], applied, delta=0.002)

    def test_a_clock_that_jumps_gives_no_verdict(self) -> None:
        for jump in (0.02, -0.02):
            with self.assertRaisesRegex(BrokenRecord, "jumped"):
                self.on_clock(lambda at: at + jump * (at > 30))

    def test_a_capture_with_a_hole_gives_no_verdict(self) -> None:
        self.site.sent.remove(self.repair)
        with self.assertRaisesRegex(BrokenRecord, "in no relay's capture"):
            self.on_clock(float)

    def test_a_downlink_to_no_car_gives_no_verdict(self) -> None:
        self.site.sent.append(self.repair._replace(destination=("192.0.2.1", 1)))
        with self.assertRaisesRegex(BrokenRecord, "no car's"):
            self.on_clock(float)
