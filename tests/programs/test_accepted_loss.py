"""Real relays that go on without more disks than the ledger covers."""

import json
import shutil
import signal
import subprocess
import time

from fleet import SIDELINK, until
from replica_city import ReplicaCity


class AcceptedLossTest(ReplicaCity):
    def test_recovery_past_the_cover_must_be_accepted_and_returning_disks_make_it_up(self) -> None:
        self.found(5)
        for relay in self.relays[3:]:
            relay.stop(signal.SIGKILL)
        cars = self.start_cars()
        until("the cars are billed", self.total)
        for car in cars:
            car.stop()
        total = self.total()
        for relay in self.relays[:3]:
            relay.stop(signal.SIGKILL)
        shutil.rmtree(self.folder / "data/relay-0")
        for site in (0, 3, 4):
            self.relays[site].start()
        until("status warns", lambda: "Keep those disks" in self.status())
        self.assertNotIn("recover", self.status())
        self.sidelink("recover", "--without", "1,2", expect=1)
        self.assertIsNone(self.total())

        self.sidelink("recover", "--without", "1,2", "--accept-loss")
        today = time.strftime("%F", time.gmtime())
        statement = json.loads(self.sidelink("ledger", "close", today, "--early", "--format=json", expect=1))
        self.assertEqual(statement["total"]["bytes"], 0)
        self.assertIn("loss was accepted (site 1", statement["warning"])
        self.await_ready([relay.start() for relay in self.relays[1:3]])
        # The homes would copy it within a minute. A query that meets a returned disk writes it back at once.
        city = self.write_city("city-operator.toml", {3}, "")
        ask = [str(SIDELINK), "ledger", "--city", str(city), "--format=json"]
        at_once = json.loads(subprocess.run(ask, cwd=self.folder, capture_output=True).stdout)
        self.assertGreaterEqual(at_once["total"]["bytes"], total or 1)
        self.await_sure("--car=1")
        self.await_sure()
        bill = json.loads(self.sidelink("ledger", "--format", "json"))
        self.assertGreaterEqual(bill["total"]["bytes"], total or 1)
        self.assertEqual(bill["total"]["adjustment_bytes"], bill["total"]["bytes"])
        self.assertNotIn("warning", bill)
        archived = self.sidelink("ledger", "--backup", f"archive/{today}.db", "--format", "json", expect=1)
        self.assertIn("loss was accepted", archived)
