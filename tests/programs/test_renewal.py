"""Cars that made their own keys live through two renewals, on faked clocks and with relays being killed."""

import json
import shutil
import signal

from dates import DAY_S, shifted
from fleet import SIDELINK, Member, until
from homes import LIST, HomesTest


class Renewal(HomesTest):
    def go_to_day(self, day: int) -> None:
        """The power goes off everywhere, and the relays come back on that day."""
        self.operator_prefix = shifted(day * DAY_S)
        for member in self.members:
            if member.process and member.process.poll() is None:
                member.stop(signal.SIGKILL)
            member.program = [*self.operator_prefix, str(SIDELINK)]
        for relay in self.relays:
            relay.start()
        until("the relays are ready", lambda: all(relay.ready() for relay in self.relays))

    def drive(self) -> list[Member]:
        cars = [car.start() for car in self.cars[:2]]
        cars[1].await_more("frames_received_total", 15)
        return cars

    def renew_during_a_drive(self, killed: Member) -> None:
        cars = self.drive()
        expiry = "credential_expiry_timestamp_seconds"
        before = [car.metric(expiry) for car in cars]
        stream = cars[0].api("GET", "status")["streaming"]["stream"]
        self.assertEqual(self.expiring(40)["1"], "renewal")
        self.sidelink("renew")
        for relay in self.relays:
            shutil.copy(self.folder / LIST, self.home(relay))
            relay.send(signal.SIGHUP)
        killed.stop(signal.SIGKILL)
        until("both have it", lambda: all(car.metric(expiry) > old for car, old in zip(cars, before)))
        until("the city knows", lambda: self.expiring(40).keys() == {"3"})
        cars[1].await_more("frames_received_total", 15)
        self.assertEqual(cars[0].api("GET", "status")["streaming"]["stream"], stream, "the stream went on")

    def test_two_renewals_reach_driving_cars_and_a_parked_one_takes_a_file(self) -> None:
        self.go_to_day(60)
        self.renew_during_a_drive(killed=self.relays[0])
        self.assertEqual(self.expiring(40), {"3": "drive"})

        self.go_to_day(120)
        self.renew_during_a_drive(killed=self.relays[0])
        self.assertEqual(self.expiring(40), {"3": "file"})

        self.go_to_day(180)
        self.drive()
        until("the alert counts it", lambda: sum(r.metric("cars_expiring") for r in self.relays) == 1)
        version = self.sidelink("--version").split()[1]
        self.assertIn(f"Cars seen with version {version}: 2", self.sidelink("status"))
        statuses = json.loads(self.sidelink("status", "--format", "json"))
        self.assertEqual([relay["version"] for relay in statuses], [version] * 3)

        parked = self.cars[2]
        self.assertIn(f"at {self.home(parked) / LIST}", self.sidelink("car", str(parked.config), expect=2))
        shutil.copy(self.folder / LIST, self.home(parked))
        parked.start().await_more("frames_received_total", 15)
        until("no car is left", lambda: not self.expiring(14))
