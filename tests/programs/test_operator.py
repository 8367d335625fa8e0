"""What an operator relies on: monitoring, `sidelink status`, reloads, and a car's unreported bytes."""

import json
import re
import signal
import socket
import subprocess
import time
import tomllib
from pathlib import Path

from fleet import GENERATED, FleetTest, until, watching
from lossy_radio import lossy_radio

RULES = Path(__file__).parents[2] / "examples/config/alerts.yml"


class Operator(FleetTest):
    def setUp(self) -> None:
        super().setUp()
        self.found_city(cars=2)

    def test_promtool_accepts_the_metrics_and_the_rules_name_real_ones(self) -> None:
        served = ""
        self.start_relays()
        (self.folder / "settings.toml").write_text('total_limit = "1 GB"\n')
        self.sidelink("apply")
        until("it has read the month", lambda: "month_bytes" in self.relays[0].call("GET", "/metrics")[1])
        for member in (self.relays[0], self.loopback_car(1, GENERATED).start()):
            text = member.call("GET", "/metrics")[1]
            subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
            served += text
        subprocess.run(["promtool", "check", "rules", str(RULES)], check=True)
        subprocess.run(["promtool", "test", "rules", Path(__file__).with_name("alerts_test.yml")], check=True)
        for name in set(re.findall(r"sidelink_\w+", RULES.read_text())):
            self.assertRegex(served, rf"(?m)^{name}[ {{]")

    def test_status_tells_ready_from_lonely_from_dead(self) -> None:
        self.start_relays()
        self.assertEqual(self.sidelink("status").count("ready"), 3)
        for relay in self.relays[1:]:
            relay.stop(signal.SIGKILL)
        until("relay 0 finds itself alone", lambda: not self.relays[0].ready())
        report = json.loads(self.sidelink("status", "--format", "json", expect=1))
        self.assertEqual([site["state"] for site in report], ["not ready", "no answer", "no answer"])
        self.assertEqual(report[0]["trouble"], "it reaches no other relay")
        self.assertEqual(self.relays[0].call("GET", "/health")[0], 200)

    def test_a_car_that_has_lost_every_relay_says_so(self) -> None:
        self.start_relays()
        car = self.loopback_car(1, GENERATED, "site = 0").start()
        self.loopback_car(2, watching(1), "site = 0").start()
        until("its path works", lambda: car.api("GET", "status")["path"] == "working")
        for relay in self.relays:
            relay.stop(signal.SIGKILL)
        until("it logs the loss", lambda: "repair path searching: no relay answers" in car.log.read_text())
        status = car.api("GET", "status")
        self.assertEqual((status["path"], status["relay"]), ("searching", None))
        self.assertIn('sidelink_car_path_state{state="searching"} 1', car.call("GET", "/metrics")[1])
        self.relays[2].start()
        until("it logs the return", lambda: "working again, through relay 2" in car.log.read_text())

    def test_the_ledger_and_the_relay_show_the_video_that_cars_report(self) -> None:
        self.start_relays()
        cars = [self.loopback_car(1, GENERATED, "site = 0"), self.loopback_car(2, watching(1), "site = 0")]
        for car in cars:
            car.start()
        until("the relay hears of frames", lambda: self.relays[0].metric("frames_shown_total") > 60)
        shown = cars[1].metric("frames_shown_total")
        for car in reversed(cars):
            car.stop()
        lines = json.loads(self.sidelink("ledger", "--video", "--by", "car", "--format", "json"))["rows"]
        self.assertGreater(lines[0]["stream_bytes"], 10_000 * shown)
        self.assertTrue(0 < lines[0]["cap_used_share"] < 1)
        self.assertGreaterEqual(lines[1]["frames_due"] - lines[1]["frames_missed"], shown)
        self.assertTrue(2 <= lines[1]["view_shown_s"] <= lines[1]["view_wanted_s"])

    def test_frames_missed_while_the_sender_had_repairs_off_are_reported_in_a_later_drive(self) -> None:
        self.start_relays()
        receiver = self.loopback_car(2, watching(1), "site = 0")
        self.direct[2] = lossy_radio(self, self.direct[2], lambda packet: packet % 50 == 0)
        sender = self.loopback_car(1, GENERATED + "[cellular]\nrepair = false\n", "site = 0").start()
        began = time.monotonic()
        receiver.start().await_more("frames_due_total", 90)
        for car in (receiver, sender):
            car.stop()
        questions = 1 + (time.monotonic() - began) // 2

        def causes() -> list[str]:
            bill = self.sidelink("ledger", "--video", "--car", "2", "--by", "stream", "--format", "json")
            return [line.get("main_cause") for line in json.loads(bill)["rows"]]

        # Only the receiver's questions about revocations have crossed, and they carry no report.
        self.assertEqual(self.billed("--car", "1"), 0)
        self.assertLessEqual(self.billed("--car", "2"), 300 * questions)
        for name in ("attaches_total", "seats_total"):
            self.assertFalse(any(relay.metric(name) for relay in self.relays))
        self.assertFalse(any(causes()))
        self.loopback_car(1, GENERATED, "site = 0").start()
        receiver.start()
        until("the first drive has its line", lambda: "repairs_off" in causes())

    def test_a_party_on_version_1_is_named(self) -> None:
        relay = self.member("relay", 0).start()
        host, port = tomllib.loads((self.folder / "city.toml").read_text())["sites"][0]["address"].split(":")
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as old:
            old.sendto(bytes([0x28]) + bytes(226), (host, int(port)))
            named = f"a car at {host}:{old.getsockname()[1]} speaks an older version of the wire"
        until("the relay names it", lambda: named in relay.log.read_text())

    def test_a_reload_takes_a_good_city_and_survives_a_bad_one(self) -> None:
        self.start_relays()
        relay = self.relays[0]
        car = self.loopback_car(1, GENERATED, "site = 0").start()
        self.loopback_car(2, watching(1), "site = 1").start()
        until("car 1 is attached", lambda: car.api("GET", "status")["relay"] == 0)
        city = self.folder / "city.toml"
        old = city.read_text()

        city.write_text("\n\nversion = = 2\n")
        for member in (relay, car):
            member.send(signal.SIGHUP)
            until("it says that the reload failed", lambda: member.metric("last_reload_successful") == 0)
            self.assertIn("city.toml:3", member.log.read_text())
            self.assertTrue(member.ready())

        city.write_text(old)
        expiry = relay.metric("credential_expiry_timestamp_seconds")
        self.sidelink("renew", "relay-0.key", "--days", "3000", "--fleet", ".")
        self.sidelink("revoke", "car", "1", "--fleet", ".")
        relay.send(signal.SIGHUP)
        until("car 1's session is ended", lambda: relay.metric("sessions_revoked_total") > 0)
        self.assertGreater(relay.metric("credential_expiry_timestamp_seconds"), expiry)

        city.write_text(old)
        relay.send(signal.SIGHUP)
        until("the old city is refused", lambda: "is older than the one in use" in relay.log.read_text())

    def test_bytes_that_no_relay_acknowledged_survive_a_killed_car(self) -> None:
        sender = self.loopback_car(1, GENERATED).start()
        receiver = self.loopback_car(2, watching(1)).start()
        sender.await_more("cellular_bytes_total", 1000)  # no relay runs, so only the car knows of these
        unreported = sender.metric("cellular_bytes_total")
        stream = sender.api("GET", "status")["streaming"]["stream"]
        receiver.await_more("frames_received_total", 60)
        sender.stop(signal.SIGKILL)

        self.start_relays()
        self.assertEqual(self.billed("--car", "1", "--stream", stream), 0)
        sender.start()
        until("the old stream is billed", lambda: self.billed("--car", "1", "--stream", stream) >= unreported)

    def test_another_fleets_operator_is_told_so_and_not_that_the_relays_are_down(self) -> None:
        self.sidelink("init", "other")
        for command in ("ledger", "status"):
            said = self.sidelink(command, "--identity", "other/operator-1.key", expect=2)
            self.assertIn("other/operator-1.key: not signed by the fleet of city.toml", said)

    def test_a_member_that_cannot_start_says_why(self) -> None:
        first = self.member("relay", 0).start()
        self.assertIn("in use", self.sidelink("relay", str(first.config), expect=2))
        wrong = self.folder / "wrong.toml"
        wrong.write_text(first.config.read_text().replace("relay-0.key", "car-1.key"))
        self.assertIn("car-1.key: its role is car", self.sidelink("relay", str(wrong), expect=2))
        wrong.write_text(first.config.read_text() + "lisen = 1\n")
        self.assertRegex(self.sidelink("relay", str(wrong), expect=2), r"wrong.toml:6: lisen")

    def test_a_value_that_fails_only_at_the_start_is_named_with_its_line(self) -> None:
        second = '[[outputs]]\nname = "ahead"\n[[outputs]]\nname = "behind"\n'
        for keys, tables, expected in [
            ("site = 7", "", r":5: site: .*city.toml has no site 7"),
            ('record = "city.toml"', "", r":5: record: .*Not a directory"),
            ("", 'interface = "absent0"', r':6: direct: there is no network interface "absent0"'),
            ("", '[video]\nsource = "absent.mp4"\nautostart = true', r":10: video.source: .*absent.mp4"),
            ("", second + "watch = 1", r":13: outputs.watch: a car cannot watch itself"),
            ("", second + 'raw = "city.toml"', r":13: outputs.raw: .*is not a pipe"),
            ("", "".join(f'[[outputs]]\nname = "{n}"\nrtp = "127.0.0.1:{n}"\nsdp = "a"\n' for n in (8, 9)),
             r":\d+: outputs.sdp: another output writes there"),
        ]:
            car = self.loopback_car(1, tables, keys)
            self.assertRegex(self.sidelink("car", str(car.config), expect=2), "car-1.toml" + expected)
        relay = self.member("relay", 0, 'interface = "absent0"')
        self.assertIn("relay-0.toml:5: interface: ", self.sidelink("relay", str(relay.config), expect=2))

    def test_a_query_outside_the_fleets_folder_says_what_to_give(self) -> None:
        (self.folder / "city.toml").unlink()
        for command in ("ledger", "status"):
            self.assertIn("give --city and --identity", self.sidelink(command, expect=2))
