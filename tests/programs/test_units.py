"""What the systemd units count on: a notice of the start, and signs of life that stop with the process."""

import os
import signal
import socket
from unittest import mock

from fleet import FleetTest


class Units(FleetTest):
    def test_a_car_and_a_relay_feed_the_watchdog_only_while_they_run(self) -> None:
        self.found_city(1)
        for member in self.member("relay", 0), self.loopback_car(1, ""):
            systemd = self.enterContext(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
            path = str(self.folder / f"{member.name}.notify")
            systemd.bind(path)
            systemd.settimeout(20)
            with mock.patch.dict(os.environ, NOTIFY_SOCKET=path, WATCHDOG_USEC="400000"):
                member.start()
            self.assertEqual([systemd.recv(99) for _ in range(3)], [b"READY=1", b"WATCHDOG=1", b"WATCHDOG=1"])
            member.send(signal.SIGSTOP)
            systemd.settimeout(0.5)
            with self.assertRaises(TimeoutError):
                for _ in range(50):
                    systemd.recv(99)
