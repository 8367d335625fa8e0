"""`sidelink apply` in a fleet that still has a relay and a car of release 0.5.0."""

import os
import shutil
import unittest

from fleet import until
from homes import CITY, HomesTest

EARLIER = os.environ["SIDELINK_EARLIER"]


@unittest.skipUnless(os.path.exists(EARLIER), "release 0.5.0 is not built, which `make earlier` does")
class BesideTheOldestRelease(HomesTest):
    def test_its_relay_is_named_and_its_car_is_served_and_learns_of_a_revocation(self) -> None:
        sender, viewer, old_viewer = self.cars
        old_viewer.program = self.relays[2].program = [EARLIER]
        for relay in self.relays:
            relay.start()
        until("the relays are ready", lambda: all(relay.ready() for relay in self.relays))
        (self.folder / "settings.toml").write_text("resend = true\n")
        self.assertRegex(self.sidelink("apply", expect=1), r"site 2: it runs release 0.5.0.*\n2 of 3 relays")
        self.relays[1].stop()  # so every row needs the old relay
        for car in (sender, viewer, old_viewer):
            car.start()
        for car in (sender, viewer):
            until("it has its settings", lambda: car.api("GET", "status")["settings_version"])
        old_viewer.await_more("frames_received_total", 60)
        until("the ledger has seen all", lambda: self.sidelink("expiring", "--days", "99").count(" 0.") == 3)

        self.sidelink("revoke", "car", "1")
        self.sidelink("apply", expect=1)
        shutil.copy(self.folder / CITY, self.home(self.relays[2]))  # or the stream would go on there
        self.relays[2].reload()
        for car in (viewer, old_viewer):
            until("it drops the stolen sender", lambda: car.metric("views_lost_total"))
        until("all is saved", lambda: self.relays[0].metric("ledger_entries_waiting") == 0)
        self.assertGreater(self.billed(), 0)
