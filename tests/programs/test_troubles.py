"""The status names what is really wrong with a radio or a modem, and a stuck modem is not billed."""

import time

from fleet import GENERATED, Member, until, watching
from namespaces import NamespaceTest


class Troubles(NamespaceTest):
    def setUp(self) -> None:
        super().setUp()
        self.build_city(ipv6=self._testMethodName.startswith("test_a_radio"))
        self.sender, self.receiver = self.car(1, GENERATED), self.car(2, watching(1))
        self.receiver.await_more("frames_repaired_total", 1)

    def expect(self, car: Member, field: str, words: str) -> None:
        until(f"{field} says {words}", lambda: words in str(car.api("GET", "status")[field]))
        until(f"the log says {words}", lambda: words in car.log.read_text())

    def test_a_radio_that_is_dead_or_has_lost_its_address_or_its_group(self) -> None:
        self.shell(self.hub, "ip link set air2 down")
        self.expect(self.receiver, "radio_trouble", "radio0 is missing or has no carrier")
        self.expect(self.receiver, "watching", "radio0 is missing or has no carrier")
        self.shell(self.hub, "ip link set air2 up")
        self.receiver.await_more("frames_shown_total", 10)
        self.shell(self.sender.prefix, "ip -6 address flush dev radio0; ip -6 address flush dev modem0")
        self.receiver.await_more("frames_shown_total", 30)  # it makes up the source of a multicast
        self.assertFalse(self.sender.api("GET", "status")["radio_trouble"])
        # Under 1280 bytes the interface loses all that it knew of IPv6, and keeps its index.
        for car in self.sender, self.receiver:
            self.shell(car.prefix, "ip link set radio0 mtu 1000; ip link set radio0 mtu 1500")
        self.receiver.await_more("frames_shown_total", 10)
        until("it is well", lambda: not self.sender.api("GET", "status")["radio_trouble"])

    def test_a_radio_with_peers_that_has_lost_its_address(self) -> None:
        self.sender.stop()
        config = self.sender.config
        config.write_text(config.read_text().replace("[direct]\n", '[direct]\npeers = ["[fe80::2]:7401"]\n'))
        self.sender.start()
        self.shell(self.sender.prefix, "ip -6 address flush dev radio0; ip -6 address flush dev modem0")
        self.shell(self.sender.prefix, "ip -6 route replace fe80::/64 dev radio0")
        self.expect(self.sender, "radio_trouble", "radio0 cannot send: it has no address")

    def test_a_blocked_sim(self) -> None:
        self.shell(self.hub, "nft add rule inet carrier tally iifname cell1 drop")
        self.expect(self.sender, "path_trouble", "the SIM may be blocked")

    def test_a_cell_that_drops_large_datagrams(self) -> None:
        self.shell(self.hub, "nft add rule inet carrier tally iifname cell1 meta length gt 600 drop")
        self.expect(self.sender, "path_trouble", "may drop large datagrams")
        self.shell(self.hub, "nft flush chain inet carrier tally")
        until("it is well", lambda: not self.sender.api("GET", "status")["path_trouble"])

    def test_a_stuck_modem_is_named_and_what_never_left_is_not_billed(self) -> None:
        self.shell(self.sender.prefix, "tc qdisc add dev modem0 root tbf rate 8bit burst 1600 limit 1m")
        self.expect(self.sender, "modem_trouble", "the modem is stuck")
        self.expect(self.sender, "path_trouble", "the modem is stuck")
        time.sleep(8)
        self.shell(self.sender.prefix, "ip link delete modem0")
        self.expect(self.sender, "modem_trouble", "missing")
        self.routed(self.sender.prefix, "modem0", "cell1", 1)
        self.receiver.await_more("frames_repaired_total", 1)
        for car in self.sender, self.receiver:
            self.assertEqual(car.stop(), 0)
        carried = self.carried()
        until("the bill is right", lambda: abs(self.billed() - carried) <= 1500)
