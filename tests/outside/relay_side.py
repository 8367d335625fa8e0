"""Puts what was recorded beside the relays onto each convoy's clock: downlinks, stalls and faults."""

from dataclasses import replace

from . import wire
from .capture import mark
from .clocks import FarClock
from .machine import BrokenRecord
from .plan import CUTS, ON_THE_WAY, Address, Fault
from .record import Datagram, Drive, Record, Site, Span


def _far_clock(record: Record, near: str, far: str) -> FarClock:
    """Bytes that were sent twice are paired by their first departure, which no copy can precede."""
    drives = [drive for drive in record.drives if drive.machine == near]
    sites = [site for site in record.sites if site.machine == far]
    departures = {key: at for drive in drives for key, (at, _) in drive.departures.items()}
    arrivals = {key: at for drive in drives for key, at in drive.arrivals.items()}
    sent = {mark(one.payload): one.at for site in sites for one in reversed(site.sent)}
    return FarClock(f"{near} and {far}",
                    [(departures[key], one.at) for site in sites for one in site.received
                     if (key := mark(one.payload)) in departures],
                    [(at, arrivals[key]) for key, at in sent.items() if key in arrivals])


def _owners(record: Record) -> dict[Address, int]:
    """An address is the car's whose datagrams came from it. None is used again within a run."""
    cars = {key: car for drive in record.drives for key, (_, car) in drive.departures.items()}
    return {one.source: cars[key] for site in record.sites for one in site.received
            if (key := mark(one.payload)) in cars}


def _check_whole(record: Record, owners: dict[Address, int]) -> None:
    sent = [one for site in record.sites for one in site.sent]
    captured = {(mark(one.payload), one.size == 28 + len(one.payload)) for one in sent}
    for drive in record.drives:
        for key, at in drive.arrivals.items():
            if (key, True) not in captured:
                raise BrokenRecord(f"a downlink that arrived at {at:.3f} s is in no relay's capture; "
                                   "was gso_max_segs 1 on their interfaces?")
    for one in sent:
        if one.destination not in owners:
            raise BrokenRecord(f"at {one.at:.3f} s {one.source} sent to {one.destination}, which is no car's")


def _onset(fault: Fault, sites: list[Site], clocks: list[FarClock]) -> Span:
    """A cut is made by every site, each on its own clock, and by the cars' machine at the planned time."""
    if fault.kind in ON_THE_WAY:
        return fault.at, fault.at
    makers = range(len(sites)) if fault.kind in CUTS else [fault.site]
    planned = [fault.at] if fault.kind in CUTS and fault.kind != "backhaul" else []
    return (min(planned + [clocks[n].earliest(sites[n].faults[fault.at][0]) for n in makers]),
            max(planned + [clocks[n].latest(sites[n].faults[fault.at][1]) for n in makers]))


def _joined_drive(record: Record, drive: Drive, clocks: list[FarClock], owners: dict[Address, int]) -> Drive:
    drive = replace(drive, down=[], stranded=0, relay_stalls={},
                    faults={fault: _onset(fault, record.sites, clocks) for fault in record.plan.faults})
    for number, (site, clock) in enumerate(zip(record.sites, clocks)):
        drive.relay_stalls[number] = [(clock.latest(began), clock.latest(end)) for began, end in site.stalls]
        for one in site.sent:
            if (car := owners[one.destination]) in drive.convoy.cars:
                at = clock.latest(one.at)
                drive.down.append(Datagram(at, car, number, one.size, wire.parse(one.payload, one.size - 28),
                                           at - clock.earliest(one.at), mark(one.payload)))
                drive.stranded += mark(one.payload) not in drive.arrivals
    return drive


def joined(record: Record) -> Record:
    """Every datagram that left a relay for a car is a downlink, whether or not it reached that machine."""
    owners = _owners(record)
    _check_whole(record, owners)
    paths = {(drive.machine, site.machine) for drive in record.drives for site in record.sites}
    clocks = {path: _far_clock(record, *path) for path in paths}
    return replace(record, drives=[
        _joined_drive(record, drive, [clocks[drive.machine, site.machine] for site in record.sites], owners)
        for drive in record.drives])
