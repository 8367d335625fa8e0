"""The changelog's steps, on the disks of a fleet of the last release that was stopped under load."""

import json
import shutil
import socket
from pathlib import Path

from fleet import until
from metered_fleet import RELAY_PORTS, WATCHES, MeteredFleet

RECORDED = Path(__file__).parent / "version-8"
FACTS = json.loads((RECORDED / "facts.json").read_text())
HEADER_BYTES = 28


class FromTheLastRelease(MeteredFleet):
    def send_an_old_cars_uplink(self) -> int:
        """Gives the bytes that the meter has seen of it, which no ledger should."""
        uplink = bytes.fromhex(FACTS["uplink"])
        with socket.socket(type=socket.SOCK_DGRAM) as old:
            old.sendto(uplink, ("127.0.0.1", RELAY_PORTS[0]))
            named = f"a car at 127.0.0.1:{old.getsockname()[1]} speaks an older version of the wire"
            until("the relay names it", lambda: named in self.relays[0].log.read_text())
            self.assertRaises(BlockingIOError, old.recv, 2000, socket.MSG_DONTWAIT)
        return len(uplink) + HEADER_BYTES

    def test_every_byte_before_and_after_is_billed_and_a_car_that_is_not_upgraded_is_named(self) -> None:
        shutil.copytree(RECORDED, self.folder)
        for key in self.folder.glob("*.key"):
            key.chmod(0o600)
        self.sidelink("renew")  # they may have expired since they were recorded
        self.start_relays()
        bill = self.billed()
        self.assertLessEqual(bill, FACTS["metered"] - FACTS["unanswered"], "only the cars know of those")
        before = FACTS["metered"] - self.send_an_old_cars_uplink()

        # The first three are a ring, and the others join its streams while those are being repaired.
        cars = []
        for number in WATCHES:
            cars.append(self.car(number).start())
            if number >= 3:
                self.await_video_and_repairs(cars)
                last, bill = bill, self.billed()
                self.assertGreater(bill, last)
                self.assertLessEqual(bill, before + self.metered())

        for car in cars:
            car.api("DELETE", "streaming")
        for car in cars:
            until(f"{car.name} is in no stream", lambda: car.api("GET", "status")["path"] == "idle")
        for car in cars:
            self.assertEqual(car.stop(), 0)
        total = before + self.metered()
        until(f"the bill reaches {total}", lambda: self.billed() >= total)
        self.assertEqual(self.billed(), total)
        self.assertEqual(self.sidelink("ledger", "--backup=backup.db", "--format=csv"), FACTS["backup"])
