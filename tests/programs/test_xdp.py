"""Relays on AF_XDP. With SIDELINK_DATAPATH=xdp, the other tests in namespaces have such relays."""

import signal
import subprocess

import test_bills
from fleet import GENERATED, SIDELINK, until, watching
from namespaces import NO_CAPABILITIES


class Xdp(test_bills.BillsTest):
    xdp = True

    def check_bills_across_a_restart_and_a_new_link(self, ipv6: bool) -> None:
        self.build_city(ipv6)
        relay = self.relays[1]  # the sender's
        self.assertEqual(relay.stop(signal.SIGKILL), -signal.SIGKILL)
        relay.start()
        self.shell(relay.prefix, "ip link delete eth0")
        self.routed(relay.prefix, "eth0", "site1", 101)
        until("it has the new link", lambda: "xdp" in self.shell(relay.prefix, "ip link show eth0"))
        sender, receiver = self.metered_car(1, GENERATED), self.metered_car(2, watching(1))
        self.drive(sender, receiver)
        self.check_bills(sender, receiver)
        served = relay.metric("uploads_total") + relay.metric("repairs_total")
        self.assertGreater(relay.metric("xdp_datagrams_total"), served)
        self.assertEqual(relay.stop(), 0)
        self.assertNotIn("xdp", self.shell(relay.prefix, "ip link show eth0"))

    def test_bills_are_exact_over_ipv4(self) -> None:
        self.check_bills_across_a_restart_and_a_new_link(ipv6=False)

    def test_bills_are_exact_over_ipv6(self) -> None:
        self.check_bills_across_a_restart_and_a_new_link(ipv6=True)

    def test_it_says_what_is_missing(self) -> None:
        self.build_hub(ipv6=False)
        host = self.host("relay0")
        self.found_city(0, [self.routed(host, "eth0", "site0", 100)])
        config = self.member("relay", 0, "", host).config

        def refusal(*before: str) -> str:
            command = [*host, *before, str(SIDELINK), "relay", str(config)]
            done = subprocess.run(command, capture_output=True, text=True, timeout=60)
            self.assertEqual(done.returncode, 2, done.stderr)
            return done.stderr

        self.assertIn("lacks CAP_BPF, CAP_NET_ADMIN, CAP_NET_RAW", refusal(*NO_CAPABILITIES))
        unlocked = ["prlimit", "--memlock=65536", "setpriv", "--bounding-set=-ipc_lock"]
        self.assertIn("takes CAP_IPC_LOCK", refusal(*unlocked))
        self.shell(self.hub, "ip link set site0 mtu 9000")
        self.assertIn("its driver refuses XDP", refusal())
        config.write_text(config.read_text().replace('interface = "eth0"', ""))
        self.assertIn("needs the key interface", refusal())
