"""Two relays of five have both missed a revocation, and the others are down."""

import shutil
import subprocess

from fleet import SIDELINK, FleetTest, free_port, until


class StaleRelays(FleetTest):
    def test_they_do_not_satisfy_each_other_for_a_write_off(self) -> None:
        self.found_city(0, [f"127.0.0.1:{free_port()}" for _ in range(5)])
        relays = [self.member("relay", site) for site in range(5)]
        shutil.copytree(self.folder, self.folder.with_name("original"))
        (self.folder / "fleet.key").unlink()
        for relay in relays:
            relay.start()
        until("the relays are ready", lambda: all(relay.ready() for relay in relays))
        for relay in relays:
            relay.stop(9)
        shutil.rmtree(self.folder / "data/relay-0")
        for relay in relays[:2]:
            relay.start()
        until("it misses its peers", lambda: relays[0].metric("ledger_sites_missing") > 0)
        recover = ("recover", "--without", "2", "3", "4", "--accept-loss", "--wait", "20")
        refused = subprocess.run([SIDELINK, *recover], cwd=self.folder, capture_output=True, text=True)
        self.assertNotEqual(refused.returncode, 0)
        self.assertIn("too few other relays answer it", refused.stdout + refused.stderr)
        self.sidelink("apply", "--fleet", "../original", expect=1)
        self.sidelink(*recover)
