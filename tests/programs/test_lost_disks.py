"""Real relays that have lost more disks than the ledger covers."""

import json
import shutil
import signal
import subprocess
import time

from fleet import SIDELINK, until
from replica_city import ReplicaCity


class LostDisksTest(ReplicaCity):
    def test_three_emptied_disks_put_every_bill_in_doubt_but_that_of_a_day_closed_before(self) -> None:
        self.found(5)
        yesterday = time.strftime("%F", time.gmtime(time.time() - 86400))
        self.sidelink("ledger", "close", yesterday)
        self.sidelink("ledger", "backup", "backup.db")
        closed_at = int(time.time())
        until("a second has passed", lambda: int(time.time()) > closed_at + 1)
        for site in range(3):
            self.relays[site].stop(signal.SIGKILL)
            shutil.rmtree(self.folder / f"data/relay-{site}")
            self.sidelink("ledger", "restore", "backup.db", f"--site={site}", f"--data=data/relay-{site}")
        self.await_ready([relay.start() for relay in self.relays[:3]])
        bill = json.loads(self.sidelink("ledger", "--format", "json", expect=1))
        self.assertIn("lost than the ledger covers (site 0, site 1, site 2)", bill["warning"])
        closed = [str(SIDELINK), "ledger", "--day", yesterday]
        deadline = time.monotonic() + 120  # for two homes of each shard to date each record of the loss
        while subprocess.run(closed, cwd=self.folder, capture_output=True).returncode != 0:
            self.assertLess(time.monotonic(), deadline)
            time.sleep(1)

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
        until("the doubt has ended", self.total)
        bill = json.loads(self.sidelink("ledger", "--format", "json"))
        self.assertGreaterEqual(bill["total"]["bytes"], total or 1)
        self.assertEqual(bill["total"]["adjustment_bytes"], bill["total"]["bytes"])
        self.assertNotIn("warning", bill)
        archived = self.sidelink("ledger", "--backup", f"archive/{today}.db", "--format", "json", expect=1)
        self.assertIn("loss was accepted", archived)
