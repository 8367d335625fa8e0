"""Radios and modems that are reset, congested, slow, out of coverage or behind a translator."""

import json
import re
import subprocess
import time

from fleet import GENERATED, Member, until, watching
from known_bug import known_bug
from namespaces import NamespaceTest


class Links(NamespaceTest):
    def pair(self, ipv6: bool) -> tuple[Member, Member]:
        self.build_city(ipv6)
        sender, receiver = self.car(1, GENERATED), self.car(2, watching(1))
        receiver.await_more("frames_repaired_total", 1)
        return sender, receiver

    def check_modem_goes_and_returns(self, car: Member, reason: str, mend: str) -> None:
        until("the car says why", lambda: reason in (car.api("GET", "status")["modem_trouble"] or ""))
        self.assertFalse(car.api("GET", "status")["modem_up"])
        time.sleep(0.1)  # for downlinks that were on their way
        sent = car.metric('datagrams_total{link="cellular",direction="out"}')
        car.await_more("frames_received_total", 20)
        self.assertEqual(car.metric('datagrams_total{link="cellular",direction="out"}'), sent)
        self.shell(car.prefix, mend)
        car.await_more("frames_repaired_total", 1)

    def calls_of(self, sender: Member) -> str:
        """RTM_GETLINK takes the kernel's lock on all links, and so do RTM_GETQDISC and SIOCGIFADDR."""
        assert sender.process
        calls = sender.log.with_suffix(".calls")
        calls.touch()
        with subprocess.Popen(["strace", "-qf", "-X", "raw", "-e", "trace=sendmmsg,sendto,ioctl", "-o", calls,
                               "-p", str(sender.process.pid)]) as tracer:
            try:
                until("it has sent often", lambda: calls.read_text().count("sendmmsg(") >= 200)
            finally:
                tracer.terminate()
        self.assertIn("nlmsg_type=0x", calls.read_text())
        return calls.read_text()

    def test_sending_does_not_wait_for_the_kernels_lock_on_all_links(self) -> None:
        calls = self.calls_of(self.pair(ipv6=False)[0])
        self.assertEqual(re.findall(r"nlmsg_type=0x(?:12|16),", calls), [])
        self.assertLess(len(re.findall(r"nlmsg_type=0x26,|ioctl\(\d+, 0x8915", calls)), 10)

    def test_known_bug_sending_waits_for_that_lock_if_a_queue_drops_late(self) -> None:
        sender, _ = self.pair(ipv6=False)
        self.shell(sender.prefix, "tc qdisc add dev radio0 root pfifo_head_drop")
        calls = self.calls_of(sender)
        with known_bug():
            self.assertLess(calls.count("nlmsg_type=0x26,"), 10)

    def test_an_idle_car_hears_offers_after_its_radio_was_away(self) -> None:
        self.build_city(ipv6=True)
        self.car(1, GENERATED)
        idle = self.car(2, "")
        until("it hears an offer", lambda: idle.api("GET", "offers"))
        self.shell(idle.prefix, "ip link delete radio0; ip link delete modem0; nft flush ruleset")
        time.sleep(2)  # unobserved, since a look at /ready would make it check
        self.plug_in(idle.prefix, 2)
        until("it hears an offer again", lambda: idle.api("GET", "offers"))

    def test_a_congested_radio_is_named_and_holds_no_stale_video(self) -> None:
        sender, receiver = self.pair(ipv6=True)
        self.shell(sender.prefix, "tc qdisc add dev radio0 root tbf rate 200kbit burst 3k limit 10m")
        until("it says", lambda: "too slow" in (sender.api("GET", "status")["streaming"]["trouble"] or ""))
        self.assertIn("the radio is too slow", sender.log.read_text())
        backlog = json.loads(self.shell(sender.prefix, "tc -s -j qdisc show dev radio0"))[0]["backlog"]
        self.assertLess(backlog, 2 * 16_667)  # two frames
        self.shell(sender.prefix, "tc qdisc change dev radio0 root tbf rate 24mbit burst 3k limit 10m")
        receiver.await_more("frames_shown_total", 30)
        until("it is well", lambda: not sender.api("GET", "status")["streaming"]["trouble"])

    def test_a_radio_with_a_short_queue_loses_no_video_to_it(self) -> None:
        sender, receiver = self.pair(ipv6=True)
        self.shell(sender.prefix, "tc qdisc add dev radio0 root tbf rate 24mbit burst 1600 limit 9000")
        self.assertLess(self.video_counted_over_aired(sender), 1.05)
        receiver.await_more("frames_shown_total", 30)

    def test_video_that_the_radios_queue_never_takes_is_not_counted(self) -> None:
        sender, _ = self.pair(ipv6=True)
        self.shell(sender.prefix, "tc qdisc add dev radio0 root tbf rate 24mbit burst 1000 limit 9000")
        self.assertLess(self.video_counted_over_aired(sender), 1.05)

    def video_counted_over_aired(self, sender: Member) -> float:
        """The count may be a frame ahead, since a drop is taken off the frame after it."""

        def aired() -> int:
            link = json.loads(self.shell(sender.prefix, "ip -s -j link show radio0"))[0]
            return int(link["stats64"]["tx"]["bytes"])

        before = aired(), sender.metric("stream_bytes_total")
        sender.await_more("frames_sent_total", 30)
        return (sender.metric("stream_bytes_total") - before[1] - 16_667) / (aired() - before[0])

    def pair_of_peers(self, also: str) -> tuple[Member, Member]:
        self.build_city(ipv6=False)
        hosts = [self.host(f"car{number}") for number in (1, 2)]
        for number, host in enumerate(hosts, 1):
            self.plug_in(host, number)
        peers = f'[direct]\npeers = ["{also}:7401", "10.54.0.{{}}:7401"]\n'
        sender = self.member("car", 1, peers.format(2) + GENERATED, hosts[0]).start()
        return sender, self.member("car", 2, peers.format(1) + watching(1), hosts[1]).start()

    def check_a_peer_hides_no_trouble(self, peer: str) -> None:
        sender, receiver = self.pair_of_peers(peer)
        receiver.await_more("frames_received_total", 10)

        def says(words: str) -> bool:
            return words in (sender.api("GET", "status")["radio_trouble"] or "")

        wall = "table ip wall { chain out { type filter hook output priority 0; oifname radio0 drop; }; }"
        self.shell(sender.prefix, f"nft '{wall}'")
        until("it says that the radio refuses", lambda: says("cannot send: Operation not permitted"))
        self.shell(sender.prefix, "nft delete table ip wall")
        self.shell(sender.prefix, "tc qdisc add dev radio0 root tbf rate 200kbit burst 3k limit 10m")
        until("it says that the radio is slow", lambda: says("too slow"))
        self.shell(sender.prefix, "ip link set radio0 down")
        until("it says that the radio is down", lambda: says("is down"))
        counted = sender.metric("stream_bytes_total")
        time.sleep(1)
        self.assertEqual(sender.metric("stream_bytes_total"), counted)

    def test_a_car_among_its_own_peers_hides_no_trouble_of_its_radio(self) -> None:
        self.check_a_peer_hides_no_trouble("10.54.0.1")

    def test_a_peer_that_no_radio_leads_to_hides_no_trouble(self) -> None:
        self.check_a_peer_hides_no_trouble("10.55.0.9")

    def test_an_absent_peer_holds_up_no_other(self) -> None:
        sender, receiver = self.pair_of_peers("10.54.0.9")
        receiver.await_more("frames_received_total", 60)
        self.assertGreater(receiver.metric("frames_received_total"), 0.7 * sender.metric("frames_sent_total"))
        self.assertNotIn("too slow", sender.log.read_text())

    def test_a_modem_with_a_carrier_is_down_without_a_route_an_address_or_service(self) -> None:
        _, car = self.pair(ipv6=False)
        route = "ip route add default via 10.53.2.1"
        self.shell(car.prefix, "ip route del default")
        self.check_modem_goes_and_returns(car, "no route", route)
        self.shell(car.prefix, "ip address flush dev modem0; ip route add default dev modem0")
        address = "ip route del default; ip address add 10.53.2.2/24 dev modem0"
        self.check_modem_goes_and_returns(car, "no address", f"{address}; {route}")
        car.api("PUT", "service", available=False)
        back = f"curl -s --noproxy '*' -X PUT -d '{{\"available\": true}}' {car.http}/v1/service"
        self.check_modem_goes_and_returns(car, "no cellular service", back)

    def test_ipv4_goes_through_a_translator_while_its_bearer_has_an_address(self) -> None:
        _, car = self.pair(ipv6=False)
        bearer = "ip address add fd53:2::2/64 dev modem0"
        self.cable(car.prefix, "clat", "cellclat")
        self.shell(self.hub, "ip address add 192.0.0.2/29 dev cellclat")
        self.shell(
            car.prefix,
            f"""ip -4 address flush dev modem0; {bearer}
            ip address add 192.0.0.1/29 dev clat; ip route add default via 192.0.0.2""",
        )
        car.await_more("frames_repaired_total", 3)
        self.shell(car.prefix, "ip address del fd53:2::2/64 dev modem0")
        self.check_modem_goes_and_returns(car, "no address", bearer)

    def test_a_modem_that_is_routed_by_a_firewalls_mark_is_used(self) -> None:
        self.build_city(ipv6=False)
        self.car(1, GENERATED)
        car = self.parked_car(2, watching(1))
        self.shell(
            car.prefix,
            """ip route replace default dev radio0; ip route add default via 10.53.2.1 table 7
            ip rule add fwmark 7 table 7; nft add table ip marks
            nft add chain ip marks out '{ type route hook output priority -150; }'
            nft add rule ip marks out udp dport 7400 meta mark set 7""",
        )
        car.start().await_more("frames_repaired_total", 1)
        self.assertIsNone(car.api("GET", "status")["modem_trouble"])

    def test_of_two_translators_only_one_that_is_named_is_used(self) -> None:
        self.build_city(ipv6=False)
        self.car(1, GENERATED)
        car = self.parked_car(2, watching(1))
        self.cable(car.prefix, "v4-depot", "nowhere")
        self.cable(car.prefix, "clat", "cellclat")
        self.shell(self.hub, "ip address add 192.0.0.2/29 dev cellclat")
        self.shell(
            car.prefix,
            """ip -4 address flush dev modem0; ip address add fd53:2::2/64 dev modem0
            ip address add 192.0.0.5/32 dev v4-depot; ip route add default dev v4-depot
            ip address add 192.0.0.1/29 dev clat; ip route add default via 192.0.0.2 metric 9""",
        )
        car.start()
        until("it names the key", lambda: "[cellular] translator" in car.call("GET", "/v1/status")[1])
        car.stop()
        car.config.write_text(car.config.read_text().replace("[cellular]", '[cellular]\ntranslator = "clat"'))
        car.start().await_more("frames_repaired_total", 1)

    def test_a_translated_car_counts_the_headers_of_ipv6(self) -> None:
        self.build_city(ipv6=False)
        self.car(1, GENERATED)
        car = self.car(2, '[[outputs]]\nname = "ahead"')
        self.shell(self.hub, "ip address add 192.0.0.2/29 dev cell2")
        self.shell(
            car.prefix,
            """ip -4 address flush dev modem0
            ip address add 192.0.0.1/29 dev modem0; ip route add default via 192.0.0.2""",
        )
        car.api("PUT", "watching/1")
        car.await_more("frames_repaired_total", 1)
        car.api("DELETE", "watching/1")

        def header_bytes() -> float:
            ways = [f'{{link="cellular",direction="{way}"}}' for way in ("in", "out")]
            payload = sum(car.metric("payload_bytes_total" + way) for way in ways)
            datagrams = sum(car.metric("datagrams_total" + way) for way in ways)
            return (car.metric("cellular_bytes_total") - payload) / datagrams

        until("48 bytes are counted for each datagram", lambda: header_bytes() == 48)

    def check_relay_answers_from(self, second: str, how: str) -> None:
        """The relay listens on every address, and the kernel would not pick `second` by itself."""
        self.build_hub(ipv6=":" in second)
        host = self.host("relay0")
        self.routed(host, "eth0", "site0", 100)
        self.shell(host, f"ip address add {second}{how} dev eth0{' preferred_lft 0' if self.ipv6 else ''}")
        self.found_city(2, [f"[{second}]:7400" if self.ipv6 else f"{second}:7400"])
        self.relays = [self.member("relay", 0, 'listen = "[::]:7400"', host).start()]
        like_a_nat = f'oifname "cell*" meta l4proto udp {"ip6" if self.ipv6 else "ip"} saddr != {second} drop'
        self.shell(self.hub, f"nft 'add rule inet carrier tally {like_a_nat}'")
        self.car(1, GENERATED)
        self.car(2, watching(1)).await_more("frames_repaired_total", 1)

    def test_a_relay_answers_from_the_ipv4_address_that_was_asked(self) -> None:
        self.check_relay_answers_from("10.53.100.7", "/24")

    def test_a_relay_answers_from_the_ipv6_address_that_was_asked(self) -> None:
        self.check_relay_answers_from("fd53:100::7", "/64")
