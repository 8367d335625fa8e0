"""A revoked sender of release 0.6.0, whose low floor leaves its viewers no credit to ask with."""

import os
import time
import unittest

from fleet import GENERATED, FleetTest, watching
from known_bug import known_bug

EARLIER = os.environ["SIDELINK_EARLIER"]
LEARNS_WITHIN_S = 15


@unittest.skipUnless(os.path.exists(EARLIER), "release 0.6.0 is not built, which `make earlier` does")
class OldSendersFloor(FleetTest):
    def test_known_bug_its_viewer_drops_it(self) -> None:
        self.found_city(cars=2)
        self.start_relays()
        sender = self.loopback_car(1, f"{GENERATED}floor_percent = 0\n")
        viewer = self.loopback_car(2, watching(1))
        sender.program = [EARLIER]
        for car in sender, viewer:
            car.start()
        viewer.await_more("frames_received_total", 30)
        self.sidelink("revoke", "car", "1")
        self.sidelink("apply")

        time.sleep(LEARNS_WITHIN_S)
        frames = viewer.metric("frames_received_total")
        time.sleep(4)
        more = viewer.metric("frames_received_total") - frames
        with known_bug():
            self.assertEqual(more, 0)
