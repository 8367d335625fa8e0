"""A sender whose city file is older than the revocation of its only viewer."""

import shutil
import time

from fleet import GENERATED, FleetTest, until, watching

LEARNS_WITHIN_S = 4


class RevokedViewerTest(FleetTest):
    def test_a_senders_only_viewer_loses_the_picture(self) -> None:
        self.found_city(cars=2)
        shutil.copy(self.folder / "city.toml", self.folder / "older.toml")
        self.sidelink("revoke", "car", "2")
        self.start_relays()
        sender, viewer = self.loopback_car(1, GENERATED), self.loopback_car(2, watching(1))
        for car in sender, viewer:
            car.config.write_text(car.config.read_text().replace("city.toml", "older.toml"))
            car.start()
        until("the stream has begun", lambda: sender.metric("cellular_bytes_total"))

        time.sleep(LEARNS_WITHIN_S)
        views = viewer.api("GET", "status")["watching"]
        self.assertTrue(all(view["view_lost"] for view in views))
