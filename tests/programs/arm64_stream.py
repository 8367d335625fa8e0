"""An ARM64 car, emulated, beside cars and relays of this machine's kind. `make test-arm64` runs it."""

import os
import shlex

from fleet import FleetTest, Member, until, watching

# An emulated processor is slow, so the frames are few and the receivers are not asked to show them in time.
VIDEO = '[video]\nsource = "generated"\nbitrate_mbps = 2\nfps = 15\nautostart = true\n'


class Arm64(FleetTest):
    def emulated(self, car: Member) -> Member:
        car.program = shlex.split(os.environ["SIDELINK_ARM64"])
        return car

    def check_stream(self, sender: Member, receiver: Member) -> None:
        self.start_relays()
        sender.start()
        receiver.start().await_more("frames_received_total", 45)
        self.assertEqual(receiver.metric("malformed_total") + sender.metric("malformed_total"), 0)
        for number in 1, 2:
            until(f"car {number} is billed", lambda: self.billed("--car", str(number)) > 0)

    def test_from_arm64(self) -> None:
        self.found_city(2)
        self.check_stream(self.emulated(self.loopback_car(1, VIDEO)), self.loopback_car(2, watching(1)))

    def test_to_arm64(self) -> None:
        self.found_city(2)
        self.check_stream(self.loopback_car(1, VIDEO), self.emulated(self.loopback_car(2, watching(1))))
