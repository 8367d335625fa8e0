"""Real relays that come back without more disks than the ledger covers."""

import json
import shutil
import signal
import time

from dates import DAY_S, shifted
from fleet import until
from replica_city import ReplicaCity


class LostDisksTest(ReplicaCity):
    def test_three_emptied_disks_put_every_bill_in_doubt_but_that_of_a_day_closed_before(self) -> None:
        self.found(5)
        yesterday = time.strftime("%F", time.gmtime(time.time() - 86400))
        self.sidelink("ledger", "close", yesterday)
        before = time.strftime("%F", time.gmtime(time.time() - 2 * DAY_S))
        self.operator_prefix = shifted(DAY_S)
        self.sidelink("ledger", "close", before)  # by a clock that is fast
        self.operator_prefix = []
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
        self.await_sure("--day", yesterday, "--car=1")
        self.await_sure("--day", before, "--car=1")

    def test_three_emptied_disks_that_were_not_restored_are_named_by_the_bill(self) -> None:
        self.found(5)
        for site in range(3):
            self.relays[site].stop(signal.SIGKILL)
        for site in range(3):
            shutil.rmtree(self.folder / f"data/relay-{site}")
        self.await_ready([relay.start() for relay in self.relays[:3]])
        bill = json.loads(self.sidelink("ledger", "--format", "json", expect=1))
        self.assertIn("lost than the ledger covers (site 0, site 1, site 2)", bill["warning"])
        today, tomorrow = (time.strftime("%F", time.gmtime(time.time() + ahead)) for ahead in (0, DAY_S))
        self.sidelink("ledger", f"--day={tomorrow}", expect=1)
        self.relays[0].stop()  # it looks as it starts, and then every 15 s
        self.await_ready([self.relays[0].start()])
        until("it raises the alert", lambda: self.relays[0].metric("ledger_shards_in_doubt") == 256)
        self.sidelink("ledger", "doubt", f"--until={today}")
        self.sidelink("ledger", f"--day={tomorrow}")
        self.sidelink("ledger", f"--day={today}", expect=1)
        self.sidelink("ledger", "doubt", f"--until={tomorrow}", f"--instead-of={today}")
        self.sidelink("ledger", f"--day={tomorrow}", expect=1)

    def test_a_relay_is_not_ready_while_its_cars_bytes_cannot_be_saved(self) -> None:
        self.found(5)
        for relay in self.relays[2:]:
            relay.stop(signal.SIGKILL)
        self.start_cars()
        until("it says so", lambda: "site 1: its cars' bytes cannot be saved" in self.status())
        self.assertFalse(self.relays[1].ready())
        for relay in self.relays[2:]:
            relay.start()
        self.await_ready(self.relays)
