"""The shipped alerts and dashboard, with the real Prometheus beside real relays and cars.

The rules' minutes pass twelve times as fast. With SIDELINK_ALERTS_SPEED=1 they are as shipped.
"""

import json
import os
import re
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from fleet import GENERATED, SIDELINK, Member, until, watching
from namespaces import NamespaceTest

CONFIG = Path(__file__).parents[2] / "examples/config"
SPEED = int(os.environ.get("SIDELINK_ALERTS_SPEED", "12"))
SESSION_LASTS_S = 22  # at a relay, after its car has fallen silent
PAGES = {"RepairsCutOff", "CarsVanished", "RepairsRescueNothing", "CarTwins"}


def minutes(count: float) -> float:
    return count * 60 / SPEED


def sped_up(span: re.Match[str]) -> str:
    return f"{int(span[1]) * (60_000 if span[2] == 'm' else 1000) // SPEED}ms"


class Alerts(NamespaceTest):
    def member(self, role: str, number: int, settings: str = "", prefix: Sequence[str] = ()) -> Member:
        member = super().member(role, number, settings, prefix)
        if role == "relay":
            member.config.write_text(member.config.read_text().replace("127.0.0.1", "0.0.0.0"))
        return member

    def setUp(self) -> None:
        super().setUp()
        self.build_city(ipv6=False)
        rules = re.sub(r"\b(\d+)([ms])\b", sped_up, (CONFIG / "alerts.yml").read_text())
        (self.folder / "alerts.yml").write_text(rules)
        targets = [f"10.53.{100 + at}.2:{relay.http.split(':')[1]}" for at, relay in enumerate(self.relays)]
        every = f"{minutes(0.25) * 1000:.0f}ms"
        settings = {
            "global": {"scrape_interval": every, "evaluation_interval": every},
            "rule_files": ["alerts.yml"],
            "scrape_configs": [{"job_name": "sidelink-relay", "static_configs": [{"targets": targets}]}],
        }
        (self.folder / "prometheus.yml").write_text(json.dumps(settings))
        prometheus = subprocess.Popen(
            [*self.hub, "prometheus", "--web.listen-address=127.0.0.1:9090", "--log.level=error",
             "--storage.tsdb.path=tsdb", "--config.file=prometheus.yml"],
            cwd=self.folder,
        )
        self.addCleanup(prometheus.wait)
        self.addCleanup(prometheus.kill)
        self.sender = self.car(1, GENERATED)
        self.viewer = self.car(2, watching(1))
        time.sleep(minutes(0.5))  # a rate takes two scrapes
        try:
            until("it sees rescues", lambda: self.query("rate(sidelink_relay_frames_rescued_total[1m]) > 0"))
        except AssertionError as error:
            error.add_note(f"up: {self.query('up')}; rescued: {self.viewer.metric('frames_rescued_total')}")
            error.add_note(self.sender.log.read_text() + self.viewer.log.read_text())
            raise

    def query(self, expression: str) -> Any:
        curl = ["curl", "-s", "--noproxy", "*", "--data-urlencode", f"query={expression}"]
        text = subprocess.run([*self.hub, *curl, "127.0.0.1:9090/api/v1/query"], capture_output=True).stdout
        return json.loads(text).get("data", {}).get("result") if text.startswith(b"{") else None

    def firing(self) -> set[str]:
        return {each["metric"]["alertname"] for each in self.query('ALERTS{alertstate="firing"}')}

    def await_page(self, name: str, after_s: float = 0) -> None:
        began = time.monotonic()
        while name not in self.firing():
            self.assertLess(time.monotonic() - began, after_s + minutes(5), name)
            time.sleep(0.2)
        print(f"{name} fired after {time.monotonic() - began:.0f} s")

    def assert_no_page_for(self, seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            self.assertFalse(self.firing() & PAGES)
            time.sleep(0.5)

    def drop_cellular(self, match: str = "") -> None:
        self.shell(
            self.hub,
            f"""
            nft add table inet cut; nft 'add chain inet cut cells {{ type filter hook forward priority 0; }}'
            nft 'add rule inet cut cells iifname "cell*" {match} drop'
            nft 'add rule inet cut cells oifname "cell*" {match} drop'""",
        )

    def test_large_datagrams_that_are_dropped_page_and_so_does_a_cut(self) -> None:
        self.assertFalse(self.firing() & PAGES)
        self.drop_cellular("udp length > 600")
        self.await_page("RepairsRescueNothing")
        status = [*self.hub, str(SIDELINK), "status"]
        until("status fails", lambda: subprocess.call(status, cwd=self.folder, stdout=subprocess.DEVNULL))
        self.assertIn("Repairs rescue next to nothing", self.sidelink("status", expect=1))
        self.drop_cellular()
        self.await_page("RepairsCutOff", SESSION_LASTS_S if SPEED > 1 else 0)
        self.assertIn("Cellular seems to be cut", self.sidelink("status", expect=1))
        time.sleep(minutes(2))
        self.assertIn("RepairsCutOff", self.firing())
        self.shell(self.hub, "nft delete table inet cut")
        until("it is over", lambda: "RepairsCutOff" not in self.firing())
        self.sidelink("status")

    def test_a_limit_warns_and_neither_its_stop_nor_a_quiet_night_pages(self) -> None:
        (self.folder / "settings.toml").write_text('total_limit = "1 MB"\n')
        self.sidelink("apply")
        self.await_page("LimitReached", 90)  # each car spends about 6 kB a second
        self.assert_no_page_for(minutes(3.5))
        for panel in json.loads((CONFIG / "grafana.json").read_text())["panels"]:
            for expression in (target["expr"] for target in panel.get("targets", [])):
                filled = expression.replace("$job", "sidelink-relay").replace("$__rate_interval", "1m")
                found = self.query(filled)
                self.assertTrue(found or (found == [] and "forecast" in expression), expression)

        (self.folder / "settings.toml").write_text("")
        self.sidelink("apply")
        self.viewer.await_more("frames_rescued_total", 5)
        self.viewer.stop()
        self.assert_no_page_for(SESSION_LASTS_S + minutes(2))
        self.assertTrue(self.query("sum(sidelink_relay_cars) == 0"))
        self.sidelink("status")

    def test_two_cars_with_one_key_page(self) -> None:
        (self.folder / "car-3.key").write_text((self.folder / "car-2.key").read_text())
        self.car(3, watching(1))
        self.await_page("CarTwins", 15)
        self.assertIn("Two cars are using the key of car 2", self.sidelink("status"))
