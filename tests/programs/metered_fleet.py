"""Three relays and five cars under load, whose cellular bytes the kernel counts. It also loses some video.

Run as a script, in a network namespace, it records what the program in SIDELINK leaves on its disks when such
a fleet is stopped for an upgrade. The one argument names the folder to make.
"""

import json
import os
import shutil
import socket
import subprocess
import sys
import time
import unittest
from pathlib import Path

from fleet import FleetTest, Member, until, watching

RELAY_PORTS = (9700, 9701, 9702)
WATCHES = {1: 3, 2: 1, 3: 2, 4: 1, 5: 1}  # who watches whom
VIDEO = '[video]\nsource = "generated"\nbitrate_mbps = 1.5\nautostart = true\n'


@unittest.skipUnless(os.geteuid() == 0 and len(socket.if_nameindex()) == 1, "it needs root and a namespace")
class MeteredFleet(FleetTest):
    def setUp(self) -> None:
        super().setUp()
        self.direct = {car: f"127.0.0.1:{9800 + car}" for car in WATCHES}
        relays = ", ".join(map(str, RELAY_PORTS))
        subprocess.run("ip link set lo gso_max_segs 1".split(), check=True)  # or a batch has only one header
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""
            table ip street {{
              counter cellular {{ }}
              chain heard {{
                type filter hook input priority 0;
                udp dport {{ {relays} }} udp sport != {{ {relays} }} counter name cellular
                udp sport {{ {relays} }} udp dport != {{ {relays} }} counter name cellular
                udp dport 9801-9805 udp length > 600 numgen random mod 100 < 2 drop
              }}
            }}""")
        self.addCleanup(subprocess.check_call, "nft delete table ip street".split())

    def metered(self) -> int:
        listing = json.loads(subprocess.check_output("nft -j list counter ip street cellular".split()))
        return int(listing["nftables"][-1]["counter"]["bytes"])

    def car(self, number: int) -> Member:
        return self.loopback_car(number, VIDEO * (number in WATCHES.values()) + watching(WATCHES[number]))

    def await_video_and_repairs(self, cars: list[Member]) -> None:
        for name, more in {"frames_shown_total": 30, "frames_rescued_total": 3}.items():
            for car, target in [(car, car.metric(name) + more) for car in cars]:
                until(f"{car.name}'s {name} reaches {target}", lambda: car.metric(name) >= target)


class Recording(MeteredFleet):
    def runTest(self) -> None:
        addresses = ",".join(f"127.0.0.1:{port}" for port in RELAY_PORTS)
        self.sidelink("init", str(self.folder), "--cars", str(len(WATCHES)), "--addresses", addresses)
        self.start_relays()
        cars = [self.car(number).start() for number in WATCHES]
        self.await_video_and_repairs(cars)
        self.sidelink("ledger", "backup", "backup.db")
        facts: dict[str, object] = {"backup": self.sidelink("ledger", "--backup=backup.db", "--format=csv")}
        self.await_video_and_repairs(cars)
        for relay in self.relays:
            self.assertEqual(relay.stop(), 0)
        answered = self.metered()
        # To its cars, relays that refuse them are the same as none.
        with socket.socket(type=socket.SOCK_DGRAM) as silent:
            silent.bind(("127.0.0.1", RELAY_PORTS[0]))
            silent.settimeout(10)
            facts["uplink"] = silent.recv(2000).hex()
        time.sleep(8)
        for car in cars:
            self.assertEqual(car.stop(), 0)
        facts |= {"metered": self.metered(), "unanswered": self.metered() - answered}
        shutil.copytree(self.folder, sys.argv[1], ignore=shutil.ignore_patterns("*.log", "*-?.toml"))
        Path(sys.argv[1], "facts.json").write_text(json.dumps(facts, indent=1) + "\n")


if __name__ == "__main__":
    sys.exit(not unittest.TextTestRunner().run(Recording()).wasSuccessful())
