"""Every shipped alert, by `promtool test rules`: it fires on its trouble, and not without it.

test_alerts.py has the real Prometheus beside real relays, and alerts_test.yml has stories of several alerts.
"""

import json
import re
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Any

RULES = Path(__file__).resolve().parents[2] / "examples/config/alerts.yml"
DAY = 86400

# A series is a gauge's value, or "start+growth" in each minute. A pair has it sound, and troubled.
Series = dict[str, Any]
BEGAN, ENDS = "month_start_timestamp_seconds", "month_end_timestamp_seconds"
MONTH: Series = {"month_age_seconds": 2, BEGAN: 0, ENDS: 30 * DAY}
LIMIT: Series = MONTH | {"limit_bytes": 30_000}
LOSSY: Series = {"frames_due_total": "0+60000", "frames_shown_total": "0+54000"}
USELESS: Series = LOSSY | {"frames_missed_elsewhere_total": 0,
                           "frames_rescued_total": ("0+600", "0+600x3 1860+60")}
UP = 'up{job="sidelink-relay"}'

# The minute by which it must fire, and what it needs. Repairs stop in minute 3.
CASES: dict[str, tuple[int, Series]] = {
    "RelayDown": (2, {UP: (1, 0)}),
    "SeveralRelaysOut": (2, {UP: 0, "ready": (1, 0)}),
    "RelayNotReady": (6, {"ready": (1, 0)}),
    "RelayPeersUnreachable": (3, {"ledger_peers": 4, "ledger_peers_reachable": (2, 1)}),
    "RelayTwins": (1, {"sites_with_twins": (0, 1)}),
    "RelaySlow": (12, {'hold_seconds_bucket{le="0.001"}': ("0+999", "0+950"),
                       'hold_seconds_bucket{le="0.01"}': "0+1000",
                       'hold_seconds_bucket{le="+Inf"}': "0+1000"}),
    "RelayDroppingDatagrams": (12, {"kernel_drops_total": (9, "0+9")}),
    "RelayShedding": (3, {"streams_admitted_ratio": (1, 0.9)}),
    "LedgerNotSaving": (7, {"ledger_entries_expired_total": (9, "0+9")}),
    "SiteVideoBad": (35, LOSSY | {"frames_shown_total": ("0+54000", "0+48000")}),
    "CarClocksWrong": (62, {"car_clocks_wrong_total": (9, "0+1")}),
    "LedgerDiskFailing": (2, {"ledger_store_failures_total": (9, "0+1")}),
    "LedgerNotClosed": (62, {"ledger_oldest_open_day_timestamp_seconds": (-3 * DAY, -4 * DAY)}),
    "LedgerInDoubt": (1, {"ledger_shards_in_doubt": (0, 1)}),
    "LedgerArchiveWanted": (1, {"ledger_archive_wanted": (0, 1)}),
    "CarsExpiring": (16, {"cars_expiring": (0, 1)}),
    "CityFilesDiffer": (16, {'city_version{site="a"}': 2, 'city_version{site="b"}': (2, 1)}),
    "RepairsCutOff": (8, {"cars": "2x3 0+0", "last_streams_lost_total": "0x3 3+0",
                          "last_cars_left_total": ("0x3 6+0", 0)}),
    "CarsVanished": (5, {"cars": ("200 200 200 150+0", "200 200 200 50+0")}),
    "RepairsRescueNothing": (8, USELESS),
    "SiteRescuesNothing": (8, USELESS),
    "CarTwins": (1, {"car_twins": (0, 1)}),
    "LimitNear": (1, LIMIT | {"limit_spent_bytes": (23_000, 24_000)}),
    "LimitReached": (1, LIMIT | {"limit_spent_bytes": (29_999, 30_000)}),
    "LimitWillBePassed": (26 * 60, LIMIT | {"limit_spent_bytes": ("0+0.6", "0+0.8")}),
    "CarsNearLimit": (1, MONTH | {"cars_near_limit": (0, 1)}),
    "CarsWillPassLimit": (25 * 60, MONTH | {"cars_heading_past_limit": 5, BEGAN: (0, -7 * DAY)}),
    "LimitsUnread": (1, {"month_age_seconds": (60, 700)}),
    "ReloadFailed": (1, {"sidelink_car_last_reload_successful": (1, 0)}),
    "CredentialExpiring": (1, {"credential_expiry_timestamp_seconds": (15 * DAY, 13 * DAY)}),
    "ClockWrong": (6, {"clock_wrong": (0, 1)}),
    "CredentialsRefusedAsExpired": (2, {"expired_credentials_total": (9, "0+1")}),
    "CarNotReady": (6, {"sidelink_car_ready": (1, 0)}),
    "RadioKeysPublic": (16, {"sidelink_car_radio_keys_public": (0, 1)}),
    "RadioKeepsAnAddress": (16, {"sidelink_car_radio_keeps_an_address": (0, 1)}),
    "CarBelowFloor": (32, {"sidelink_car_frames_sent_total": "0+1800",
                           "sidelink_car_frames_below_floor_total": ("0+800", "0+1000")}),
}


def rule_test(alert: str, troubled: bool) -> Any:
    minutes, needs = CASES[alert]
    series = [
        {
            "series": name if name.startswith(("up", "sidelink_")) else f"sidelink_relay_{name}",
            "values": f"{values[troubled] if isinstance(values, tuple) else values}x{minutes}",
        }
        for name, values in needs.items()
    ]
    fired = f'count(count_over_time(ALERTS{{alertname="{alert}", alertstate="firing"}}[{minutes + 1}m]))'
    check = {"expr": fired, "eval_time": f"{minutes}m", "exp_samples": [{"value": 1}] * troubled}
    # Prometheus scrapes once a minute by default, and not at the moment at which it evaluates.
    return {"name": f"{alert} {troubled}", "interval": "61s", "input_series": series,
            "promql_expr_test": [check]}


class AlertRules(unittest.TestCase):
    def test_each_alert_fires_on_its_trouble_and_not_without(self) -> None:
        self.assertCountEqual(CASES, re.findall(r"alert: (\w+)", RULES.read_text()))
        file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "tests.yml"
        for every, takes_a_day in (("1m", False), ("30m", True)):
            alerts = [alert for alert, (minutes, _) in CASES.items() if (minutes > 24 * 60) == takes_a_day]
            tests = [rule_test(alert, troubled) for alert in alerts for troubled in (False, True)]
            whole = {"rule_files": [str(RULES)], "evaluation_interval": every, "tests": tests}
            file.write_text(json.dumps(whole))
            subprocess.run(["promtool", "test", "rules", file], check=True)
