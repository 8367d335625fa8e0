"""What a relay waits for when it stops, and what it then says."""

import select
import socket
import subprocess
from signal import SIGTERM

import tomllib
from fleet import GENERATED, PATIENCE_S, FleetTest, until, watching


class RelayStops(FleetTest):
    def test_a_courier_that_is_on_a_visit_is_not_waited_for(self) -> None:
        self.found_city(cars=1)
        self.start_relays()
        self.sidelink("apply")
        self.relays[1].stop()
        site = tomllib.loads((self.folder / "city.toml").read_text())["sites"][1]
        host, port = site.get("query", site["address"]).split(":")
        self.relays[2].stop()
        peer = self.enterContext(socket.create_server((host, int(port))))
        self.assertTrue(select.select([peer], [], [], PATIENCE_S)[0])
        visit = self.enterContext(peer.accept()[0])
        visit.send(b"\x16\x03\x03\x10\x00")  # the head of a long TLS record, whose bytes then trickle in
        relay = self.relays[0]
        assert relay.process
        relay.send(SIGTERM)
        while relay.process.poll() is None:
            try:
                visit.send(b"\0")
                relay.process.wait(0.2)
            except (subprocess.TimeoutExpired, ConnectionError):
                continue
        self.assertEqual(relay.process.returncode, 0)
        self.assertNotIn("[error]", relay.log.read_text())
        self.assertIn("] stopped", relay.log.read_text())

    def test_a_relay_whose_last_counts_reach_no_disk_says_so_and_fails(self) -> None:
        self.found_city(cars=2)
        relay = self.member("relay", 0)
        relay.let_hang(self.folder)
        relay.start()
        (self.folder / "disk").touch()
        self.loopback_car(1, GENERATED, "site = 0").start()
        self.loopback_car(2, watching(1), "site = 0").start()
        until("it has counted", lambda: relay.metric("cellular_bytes_total") > 0)
        self.assertEqual(relay.stop(), 1)
        self.assertIn("bills may lack them", relay.log.read_text())
