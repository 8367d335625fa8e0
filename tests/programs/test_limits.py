"""Monthly limits and stops, set as the manual says on a running fleet, and judged by its bill."""

import shutil
import signal
import time
from typing import Any

from fleet import GENERATED, FleetTest, Member, until, watching
from lossy_radio import lossy_radio

SPENDING = "adaptive = false\n[cellular]\nbudget_percent = 50\n"  # a megabyte in seconds


def status(car: Member) -> Any:
    return car.api("GET", "status")


class Limits(FleetTest):
    def setUp(self) -> None:
        super().setUp()
        self.found_city(cars=2)
        self.start_relays()
        self.viewer = self.loopback_car(2, watching(1), "site = 0").start()
        self.direct[2] = lossy_radio(self, self.direct[2], lambda packet: packet % 45 < 6)
        self.sender = self.loopback_car(1, SPENDING + GENERATED, "site = 0").start()
        self.viewer.await_more("frames_rescued_total", 5)
        # An operator's machine, without fleet.key.
        self.desk = self.folder / "desk"
        self.desk.mkdir()
        for name in ("city.toml", "operator-1.key"):
            shutil.copy(self.folder / name, self.desk)

    def apply_at_desk(self, text: str | None, expect: int = 0) -> str:
        if text is not None:
            (self.desk / "settings.toml").write_text(text)
        return self.sidelink("apply", "--fleet", "desk", "--identity", "desk/operator-1.key", expect=expect)

    def repairs(self) -> float:
        return sum(relay.metric("repairs_total") for relay in self.relays)

    def assert_only_video_goes_on(self) -> None:
        self.viewer.await_more("frames_received_total", 5)
        repairs = self.repairs()
        self.viewer.await_more("frames_received_total", 20)
        self.assertEqual(self.repairs(), repairs)

    def test_a_stop_by_a_lesser_key_reaches_the_stream_and_ends_when_that_key_is_revoked(self) -> None:
        stream = status(self.sender)["streaming"]["stream"]
        self.apply_at_desk("repair = false\n")
        applied = time.monotonic()
        until("it has stopped", lambda: status(self.sender)["path"] == "off")
        self.assertLess(time.monotonic() - applied, 5)
        self.assertEqual(status(self.sender)["streaming"]["stream"], stream)
        self.assertIn("switched off", status(self.sender)["path_trouble"])
        self.assert_only_video_goes_on()

        self.sidelink("revoke", "operator", "1")
        self.assertIn("operator 1, whose key is revoked", self.sidelink("apply"))
        self.viewer.await_more("frames_rescued_total", 5)
        self.assertIn("this key is revoked", self.apply_at_desk("repair = false\n", expect=1))

    def test_a_car_keeps_to_its_limit_through_a_crash_and_a_lost_disk(self) -> None:
        self.assertIn("negative", self.apply_at_desk('car_limit = "-1 GB"', expect=2))
        self.apply_at_desk('price_per_gb = "2.50 EUR"\n[[cars]]\nid = 2\ncar_limit = "0.0025 EUR"\n')
        until("it is at its limit", lambda: status(self.viewer)["path"] == "limit")
        self.assertIn("reached its monthly limit", status(self.viewer)["path_trouble"])
        self.assert_only_video_goes_on()
        until("status says so", lambda: "1 have stopped" in self.sidelink("status"))

        self.viewer.stop(signal.SIGKILL)
        self.sender.send(signal.SIGSTOP)  # so only its disk can tell it
        self.viewer.start()
        until("it has read its month", lambda: status(self.viewer)["month"]["bytes"] > 750_000)
        self.sender.send(signal.SIGCONT)
        self.viewer.stop(signal.SIGKILL)
        shutil.rmtree(self.folder / "data/car-2")
        self.viewer.start()
        until("it has learnt its month", lambda: status(self.viewer)["path"] == "limit")
        self.assertLess(self.billed("--car", "2"), 1_000_000)

        # The fleet's folder takes the operator's settings in, and may go on from them.
        self.assertIn("which operator 1 applied", self.sidelink("apply"))
        settings = self.folder / "settings.toml"
        settings.write_text(settings.read_text().replace("0.0025", "5"))
        self.sidelink("apply")
        self.viewer.await_more("frames_rescued_total", 5)
        self.assertIn("so have the relays' settings", self.apply_at_desk("repair = false\n", expect=2))
        (self.desk / "settings.toml").unlink()
        self.apply_at_desk(None)
        self.assertEqual((self.desk / "settings.toml").read_text(), settings.read_text())

    def test_a_group_stops_at_its_total_though_a_relay_is_dead(self) -> None:
        self.relays.pop().stop(signal.SIGKILL)
        group = '[[groups]]\nname = "<a> \\"b\\""\ncars = ["1-2"]\ntotal_limit = "2 MB"\n'
        self.apply_at_desk(group, expect=1)
        until("it is spent", lambda: "group, or the fleet, has reached" in str(status(self.sender)["month"]))
        self.assert_only_video_goes_on()
        self.assertTrue(2_000_000 <= self.billed() <= 6_000_000)
        self.assertRegex(self.sidelink("status", expect=1), r'group <a> "b": [.\d]+ MB of 2 MB .*stopped')
        self.assertGreater(self.relays[0].metric(r'limit_spent_bytes{of="group <a> \"b\""}'), 2e6)
