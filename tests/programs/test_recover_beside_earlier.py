"""`sidelink recover` at relays that still run the last release."""

import os
import shutil
import signal
import unittest

from fleet import until
from replica_city import ReplicaCity

EARLIER = os.environ["SIDELINK_EARLIER"]


@unittest.skipUnless(os.path.exists(EARLIER), "the last release is not built, which `make earlier` does")
class BesideTheLastRelease(ReplicaCity):
    def test_a_loss_is_accepted_though_the_operator_also_says_that_no_disk_was_put_back(self) -> None:
        self.found(5, [EARLIER])
        cars = self.start_cars()
        until("the cars are billed", self.total)
        for member in (*cars, *self.relays):
            member.stop(signal.SIGKILL)
        for site in (2, 3, 4):
            shutil.rmtree(self.folder / f"data/relay-{site}")
        for relay in self.relays[:2]:
            relay.start()
        said = self.sidelink("recover", "--without", "2,3,4", "--accept-loss", "--none-put-back")
        self.assertIn("Loss was accepted", said)
