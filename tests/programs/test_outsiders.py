"""Real cars and a real relay, given forged, cut-short, replayed and foreign datagrams over loopback."""

import random
import re
import select
import socket
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from dates import DAY_S, shifted
from fleet import GENERATED, FleetTest, Member, free_port, until, watching

Address = tuple[str, int]
VIDEO, ATTACH = 4, 8


def bound(port: int = 0) -> socket.socket:
    made = socket.socket(type=socket.SOCK_DGRAM)
    made.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
    made.bind(("127.0.0.1", port))
    return made


def kind(datagram: bytes) -> int:
    return datagram[0] & 0x1F


def is_lost(datagram: bytes) -> bool:
    """One packet of every third frame, so that repairs flow."""
    frame, place = (int.from_bytes(datagram[at:at + 4], "big") for at in (12, 16))
    return kind(datagram) == VIDEO and frame % 3 == 0 and place >> 22 == 2


class Tap(threading.Thread):
    """Carries both links between this test's own processes, and keeps all that it carried."""

    def __init__(self) -> None:
        super().__init__(daemon=True)
        self.radio, self.cell = bound(), bound(free_port())
        self.relay: Address = ("127.0.0.1", free_port())
        self.listeners: list[Address] = []
        self.legs: dict[Address, socket.socket] = {}
        self.carried: list[tuple[bytes, Address]] = []
        self.open = True
        self.running = True

    def run(self) -> None:
        while self.running:
            for ready in select.select([self.radio, self.cell, *self.legs.values()], [], [], 0.05)[0]:
                datagram, source = ready.recvfrom(2000)
                for way, to in self.routes(ready, source) if self.open and not is_lost(datagram) else []:
                    way.sendto(datagram, to)
                    self.carried.append((datagram, to))

    def routes(self, arrived_on: socket.socket, source: Address) -> list[tuple[socket.socket, Address]]:
        if arrived_on is self.radio:
            return [(self.radio, car) for car in self.listeners if car != source]
        if arrived_on is self.cell:
            if source not in self.legs:
                self.legs[source] = bound()
            return [(self.legs[source], self.relay)]
        return [(self.cell, car) for car, leg in self.legs.items() if leg is arrived_on]

    def close(self) -> None:
        self.running = False
        self.join()
        for each in (self.radio, self.cell, *self.legs.values()):
            each.close()


def variants(datagram: bytes, draw: random.Random) -> Iterator[bytes]:
    yield datagram
    yield datagram[: draw.randrange(len(datagram))]
    for reach in (min(24, len(datagram)), len(datagram)):
        forged = bytearray(datagram)
        forged[draw.randrange(reach)] ^= 1 << draw.randrange(8)
        yield bytes(forged)


def resident_bytes(member: Member) -> int:
    """Zero under ASan, which holds on to freed memory; tests/security counts the heap itself there."""
    assert member.process
    folder = Path(f"/proc/{member.process.pid}")
    if "libasan" in (folder / "maps").read_text():
        return 0
    return int((folder / "statm").read_text().split()[1]) * 4096


class Outsiders(FleetTest):
    def setUp(self) -> None:
        super().setUp()
        self.tap = Tap()
        self.tap.start()
        self.addCleanup(self.tap.close)
        self.site_address = f"127.0.0.1:{self.tap.cell.getsockname()[1]}"
        self.found_fleet(self.folder)
        self.relay = self.member("relay", 0, f'listen = "127.0.0.1:{self.tap.relay[1]}"').start()
        until("the relay is ready", self.relay.ready)

    def found_fleet(self, folder: Path) -> None:
        self.sidelink("init", str(folder), "--sites", "1", "--cars", "2", "--addresses", self.site_address)

    def start_car(self, folder: Path, number: int, tables: str, prefix: Sequence[str] = ()) -> Member:
        port = free_port()
        self.tap.listeners.append(("127.0.0.1", port))
        direct = f'listen = "127.0.0.1:{port}"\npeers = ["127.0.0.1:{self.tap.radio.getsockname()[1]}"]'
        self.members.append(Member(folder, "car", number, f"site = 0\n[direct]\n{direct}\n{tables}", prefix))
        self.members[-1].start().prefix = []
        return self.members[-1]

    def test_a_relay_that_has_restarted_refuses_a_recorded_attach_without_a_date(self) -> None:
        self.start_car(self.folder, 1, GENERATED, shifted(-11 * DAY_S))
        self.start_car(self.folder, 2, watching(1))
        until("the relay has noted it", (self.folder / "data/relay-0/answered").exists)
        self.tap.open = False
        self.relay.stop()
        until("the relay is back", self.relay.start().ready)
        with bound() as outsider:
            for datagram in [datagram for datagram, _ in self.tap.carried if kind(datagram) == ATTACH]:
                outsider.sendto(datagram, self.tap.relay)
            until("it has refused one", lambda: self.relay.metric("unauthentic_total") > 0)

    def test_a_sender_tells_only_a_hash_of_its_cell(self) -> None:
        sender = self.start_car(self.folder, 1, GENERATED)
        self.start_car(self.folder, 2, watching(1))
        sender.api("PUT", "cell", cell="310-260-1234")
        option = bytes.fromhex("090408ed0b0c")  # every release must give the same
        until("the relay is told", lambda: any(option in datagram for datagram, _ in self.tap.carried))

    def test_another_fleets_cars_show_no_frame_and_get_no_answer(self) -> None:
        foreign = self.folder / "foreign"
        self.found_fleet(foreign)
        # They know our relay's key, as anyone may, so only their credentials are wrong.
        our_key = re.findall(r"(?m)^key = .*", (self.folder / "city.toml").read_text())[0]
        city = foreign / "city.toml"
        city.write_text(re.sub(r"(?m)^key = .*", our_key, city.read_text()))
        ours = self.start_car(self.folder, 2, watching(1))
        self.start_car(foreign, 1, GENERATED)
        self.start_car(foreign, 2, watching(1)).await_more("frames_received_total", 30)
        self.relay.await_more("unauthentic_total", 3)

        self.assertIn(ATTACH, [kind(datagram) for datagram, to in self.tap.carried if to == self.tap.relay])
        self.assertGreater(ours.metric("unauthentic_total"), 0)
        self.assertEqual(ours.metric("frames_received_total"), 0)
        self.assertEqual([to for _, to in self.tap.carried if to in self.tap.legs], [])
        self.assertEqual(self.billed(), 0)

    def test_forged_cut_and_replayed_datagrams_change_nothing(self) -> None:
        sender = self.start_car(self.folder, 1, GENERATED)
        receiver = self.start_car(self.folder, 2, watching(1))
        self.relay.await_more("repairs_total", 15)
        # Sessions outlive this silence, so whatever changes from here on is the outsider's doing.
        self.tap.open = False
        self.await_quiet_ledger()

        def state() -> list[float]:
            relayed = [self.relay.metric(f"{name}_total") for name in ("attaches", "uploads", "repairs")]
            granted = sender.metric("packets_granted_total")
            return [*relayed, granted, receiver.metric("frames_received_total"), self.billed()]

        before = state()
        parties = (self.relay, sender, receiver)
        memory = [resident_bytes(party) for party in parties]
        refused = [party.metric("unauthentic_total") for party in parties]
        self.assertGreater(min(before), 0)
        self.assertEqual(self.bytes_answering(list(self.tap.carried)), 0)
        self.await_quiet_ledger()

        # Before the bill, whose answer takes memory on whichever of the relay's threads it meets.
        for party, memory_before, refused_before in zip(parties, memory, refused):
            self.assertGreater(party.metric("unauthentic_total"), refused_before + 100, party.name)
            room = 500_000 if party is self.relay else 1_000_000
            self.assertLess(resident_bytes(party), memory_before + room, party.name)
        self.assertEqual(state(), before)

    def await_quiet_ledger(self) -> None:
        def is_quiet() -> bool:
            saved = self.relay.metric("ledger_entries_saved_total")
            time.sleep(1.3)  # a relay enters its count every second
            waiting = self.relay.metric("ledger_entries_waiting")
            return waiting == 0 and self.relay.metric("ledger_entries_saved_total") == saved

        until("the ledger is quiet", is_quiet)

    def bytes_answering(self, carried: list[tuple[bytes, Address]]) -> int:
        """Sends at most 40,000 datagrams, each to the party that first got it."""
        draw = random.Random(1)
        others = [each for each in carried if kind(each[0]) != VIDEO]
        chosen = draw.choices(carried, k=3000) + draw.choices(others, k=7000)
        answered = 0
        with bound() as outsider:
            for count, (datagram, to) in enumerate(chosen):
                for variant in variants(datagram, draw):
                    outsider.sendto(variant, to)
                if count % 10 == 0:
                    time.sleep(0.001)
            while select.select([outsider], [], [], 0.5)[0]:
                answered += len(outsider.recv(2000))
        return answered
