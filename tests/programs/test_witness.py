"""What the operator's commands say of losses that no relay can see or mend."""

import shutil
import signal

from fleet import GENERATED, FleetTest, until, watching


class WitnessTest(FleetTest):
    def setUp(self) -> None:
        super().setUp()
        self.found_city(cars=2)
        self.start_relays()

    def start_again(self) -> None:
        for relay in self.relays:
            relay.start()
        until("the relays are ready", lambda: all(relay.ready() for relay in self.relays))

    def test_a_bill_that_is_lower_than_one_seen_here_before_is_unsure_until_a_restore(self) -> None:
        cars = [self.loopback_car(1, GENERATED).start(), self.loopback_car(2, watching(1)).start()]
        until("a car is billed", lambda: self.billed("--car", "1"))
        for car in cars:
            car.stop()
        billed = self.billed()
        self.sidelink("ledger", "backup", "backup.db")
        for site, relay in enumerate(self.relays):
            relay.stop(signal.SIGKILL)
            shutil.rmtree(self.folder / f"data/relay-{site}")
        self.start_again()
        for only in ("--by=car", "--car=1", "--site=0"):
            answer = self.sidelink("ledger", "--format=json", only, expect=1)
            self.assertIn("that an earlier bill had", answer)

        for site, relay in enumerate(self.relays):
            relay.stop()
            self.sidelink("ledger", "restore", "backup.db", f"--site={site}", f"--data=data/relay-{site}")
        self.start_again()
        self.assertGreaterEqual(self.billed(), billed)

    def test_recover_refuses_to_leave_a_shard_without_a_majority(self) -> None:
        for relay in self.relays[1:]:
            relay.stop(signal.SIGKILL)
        self.sidelink("recover", "--without", "1,2", expect=1)
        self.sidelink("recover", "--without", "1,2", "--accept-loss", expect=1)
