"""Nothing but the repair path leaves by the modem, whichever of the car's other links is down."""

import json
import time

from fence import FenceTest
from fleet import GENERATED, Member, until, watching

MODEM = '[cellular]\ninterface = "modem0"\n'
ANSWER_FOR_OTHERS = "echo 1 > /proc/sys/net/ipv4/conf/all/proxy_arp"
BRIDGED_VPN = """echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6
    ip link add name depot up type bridge mcast_snooping 0
    ip link add vpn0 up master depot type vxlan id 7 remote 10.53.2.1 dev modem0 dstport 4789
    ip address add 10.55.200.2/16 dev depot"""
DEPOT_COMES_AND_GOES = (
    """ip link add depot0 up type veth peer name far0; ip link set far0 up
    ip address add 10.53.2.77/25 dev depot0""",
    "ip address flush dev depot0",
)
ROAD = '[video]\nsource = "road"\nwidth = 320\nheight = 180\nautostart = true\n'


class Fence(FenceTest):
    def peer(self, number: int, tables: str, keys: str = "") -> Member:
        """One of two cars that name each other, and not their radios."""
        host = self.host(f"car{number}")
        self.plug_in(host, number)
        self.shell(host, f"ip address add fd54::{number}/64 dev radio0")
        other = f"[fd54::{3 - number}]:7401" if self.ipv6 else f"10.54.0.{3 - number}:7401"
        return self.member("car", number, f'{keys}\n[direct]\npeers = ["{other}"]\n{tables}', host)

    def check_dead_radios(self, cellular: str, route: str = "") -> None:
        sender = self.peer(1, cellular + GENERATED).start()
        receiver = self.peer(2, cellular + watching(1)).start()
        receiver.await_more("frames_received_total", 10)
        self.shell(sender.prefix, route)
        for car in (sender, receiver):
            self.shell(car.prefix, "ip link set radio0 down")
        until("the sender names its radio", lambda: "direct link is down" in sender.call("GET", "/ready")[1])
        until("so does the receiver", lambda: "direct link is down" in receiver.call("GET", "/ready")[1])
        for number, car in enumerate((sender, receiver), 1):
            self.shell(car.prefix, f"ip link set radio0 up; ip address replace fd54::{number}/64 dev radio0")
        receiver.await_more("frames_received_total", 10)
        self.assertEqual(self.strays(), 0)

    def test_a_dead_radio_is_named_and_its_traffic_stays_off_the_modem(self) -> None:
        self.city()
        self.check_dead_radios(MODEM)

    def test_so_it_does_on_ipv6_with_repairs_off(self) -> None:
        self.city(ipv6=True)
        self.check_dead_radios(MODEM + "repair = false\n")

    def test_so_it_does_if_the_modem_is_not_named(self) -> None:
        self.city()
        self.check_dead_radios("", "ip route add 10.0.0.0/8 via 10.53.1.1")

    def test_so_it_does_if_a_vpn_has_a_route_that_covers_the_radio(self) -> None:
        self.city()
        vpn = """ip link add vpn0 type vxlan id 7 remote 10.53.1.1 dev modem0 dstport 4789
            echo 1 > /proc/sys/net/ipv6/conf/vpn0/disable_ipv6
            ip link set vpn0 up; ip address add 10.200.0.2/32 dev vpn0; ip route add 10.54.0.0/15 dev vpn0"""
        self.check_dead_radios(MODEM, vpn)

    def test_so_it_does_if_the_modems_subnet_covers_the_radio(self) -> None:
        self.city()
        self.shell(self.hub, "ip route add 10.54.0.0/16 dev air; " + ANSWER_FOR_OTHERS)
        self.check_dead_radios(MODEM, "ip route add 10.54.0.0/16 dev modem0")

    def test_so_it_does_if_that_modem_is_not_named(self) -> None:
        self.city()
        self.shell(self.hub, "ip route add 10.54.0.0/16 dev air; " + ANSWER_FOR_OTHERS)
        self.check_dead_radios("", "ip route add 10.54.0.0/16 dev modem0")

    def test_so_it_does_if_a_bridge_hides_the_vpn(self) -> None:
        self.city()
        vpn = """echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6
            ip link add name depot up type bridge mcast_snooping 0
            ip link add vpn0 up master depot type vxlan id 7 remote 10.53.1.1 dev modem0 dstport 4789
            ip address add 10.200.0.2/32 dev depot; ip route add 10.54.0.0/16 dev depot"""
        self.check_dead_radios(MODEM, vpn)

    def test_a_modem_may_be_given_by_its_alternative_name(self) -> None:
        self.city()
        modem = '[cellular]\ninterface = "wwp0s20u4"\n'
        cars = self.peer(1, modem + GENERATED), self.peer(2, modem + watching(1))
        for car in cars:
            self.shell(car.prefix, "ip link property add dev modem0 altname wwp0s20u4")
            car.start()
        cars[1].await_more("frames_repaired_total", 1)
        self.shell(cars[0].prefix, "ip route add 10.0.0.0/8 via 10.53.1.1; ip link set radio0 down")
        until("it names its radio", lambda: "over cellular" in cars[0].call("GET", "/ready")[1])
        self.assertEqual(self.strays(), 0)

    def display_behind_a_modem_that_answers_for_it(self, link_up: bool) -> Member:
        self.city()
        self.shell(self.hub, "ip route add 10.55.0.0/16 dev air; " + ANSWER_FOR_OTHERS)
        self.car(1, ROAD)
        car = self.parked_car(2, watching(1) + 'rtp = "10.55.0.3:5004"\n')
        self.shell(
            car.prefix,
            """ip link add screen0 type veth peer name far0; ip address add 10.55.0.1/24 dev screen0
            ip link set far0 up; ip route add 10.55.0.0/16 dev modem0""",
        )
        self.shell(car.prefix, "ip link set screen0 up" if link_up else "")
        car.start().await_more("frames_received_total", 30)
        return car

    def test_a_display_whose_link_goes_down_is_not_sought_on_the_modems_subnet(self) -> None:
        car = self.display_behind_a_modem_that_answers_for_it(link_up=True)
        self.shell(car.prefix, "ip link set screen0 down")
        car.await_more("frames_received_total", 60)
        self.assertEqual(self.strays(), 0)

    def test_nor_is_it_if_that_subnet_is_as_narrow(self) -> None:
        car = self.display_behind_a_modem_that_answers_for_it(link_up=True)
        self.shell(car.prefix, "ip route add 10.55.0.0/24 dev modem0 metric 9; ip link set screen0 down")
        car.await_more("frames_received_total", 60)
        self.assertEqual(self.strays(), 0)

    def test_nor_is_it_if_its_link_was_never_up(self) -> None:
        self.display_behind_a_modem_that_answers_for_it(link_up=False).await_more("frames_received_total", 60)
        self.assertEqual(self.strays(), 0)

    def display_without_a_link(self, script: str) -> Member:
        self.car(1, ROAD)
        car = self.parked_car(2, watching(1) + 'rtp = "10.55.0.3:5004"\n')
        self.shell(car.prefix, script)
        car.start().await_more("frames_received_total", 90)
        return car

    def test_nor_is_it_if_it_has_no_link_at_all(self) -> None:
        self.city()
        self.shell(self.hub, "ip route add 10.55.0.0/16 dev air; " + ANSWER_FOR_OTHERS)
        car = self.display_without_a_link("ip route add 10.55.0.0/16 dev modem0")
        self.assertIn("[[outputs]] interface", car.api("GET", "status")["output_trouble"])
        self.assertEqual(self.strays(), 0)

    def test_nor_is_it_sought_in_a_bridge_that_hides_a_vpn(self) -> None:
        self.city()
        self.display_without_a_link(BRIDGED_VPN + "; ip link add screen0 type veth peer name far0\n"
                                    "ip address add 10.55.0.1/24 dev screen0")
        self.assertEqual(self.strays(), 0)

    def test_a_display_without_a_link_is_not_sought_on_a_bridged_vpns_subnet(self) -> None:
        self.city()
        self.display_without_a_link(BRIDGED_VPN)
        self.assertEqual(self.strays(), 0)

    def test_nor_is_it_sought_by_a_second_modem(self) -> None:
        self.city()
        car = self.display_without_a_link("ip route del default; ip route add default via 10.53.2.1 metric 9")
        self.routed(car.prefix, "modem1", "cell9", 9)
        car.await_more("frames_received_total", 30)
        self.assertEqual(self.strays(), 0)
        self.assertIn('"modem1"', car.api("GET", "status")["output_trouble"])

    def test_nor_is_it_sought_by_a_modem_that_returns_under_another_name(self) -> None:
        self.city()
        car = self.display_without_a_link("")
        self.shell(car.prefix, "ip link set modem0 down; ip link set modem0 name modem1 up")
        self.shell(car.prefix, "ip route add default via 10.53.2.1")
        car.await_more("frames_received_total", 60)
        self.assertEqual(self.strays(), 0)

    def test_a_peer_that_the_modem_answers_for_is_given_up_though_nothing_has_used_the_gateway(self) -> None:
        self.city()
        self.shell(self.hub, "ip address add 10.54.0.2/32 dev lo")
        sender = self.peer(1, "[cellular]\nrepair = false\n" + GENERATED)
        self.shell(sender.prefix, "ip -4 address flush dev radio0; ip route add 10.54.0.0/16 dev modem0")
        self.shell(self.hub, "ip neigh add 10.53.1.2 dev cell1 lladdr 2:0:0:0:0:1")  # so that it never asks
        sender.start()
        until("it says why", lambda: "[direct] interface" in sender.call("GET", "/ready")[1])

    def test_a_display_beside_a_modem_without_a_gateway_is_served_after_a_depot(self) -> None:
        self.city()
        self.car(1, ROAD)
        car = self.parked_car(2, watching(1) + 'rtp = "10.53.2.1:5004"\ninterface = "modem0"\n')
        self.shell(car.prefix, "ip route replace default dev modem0")
        car.start()
        until("it has had pictures", lambda: self.strays() > 20_000)
        for script in DEPOT_COMES_AND_GOES:
            self.shell(car.prefix, script)
            car.await_more("frames_received_total", 15)
        before = self.strays()
        car.await_more("frames_received_total", 30)
        self.assertGreater(self.strays(), before)

    def test_a_firewalls_mark_takes_no_video_to_the_modem(self) -> None:
        self.check_marked_video_stays_on_a_radio_with("noqueue")

    def test_a_firewalls_mark_takes_no_stamped_video_to_the_modem(self) -> None:
        self.check_marked_video_stays_on_a_radio_with("pfifo")

    def check_marked_video_stays_on_a_radio_with(self, queue: str) -> None:
        self.city()
        receiver = self.peer(2, MODEM + watching(1) + 'rtp = "10.54.0.1:5004"\ninterface = "radio0"\n')
        host = self.host("car1")
        self.plug_in(host, 1)
        peers = '[direct]\npeers = ["10.54.0.2:7401", "10.54.0.3:7401"]\n'
        sender = self.member("car", 1, peers + MODEM + ROAD, host)
        for number, car in enumerate((sender, receiver), 1):
            self.shell(
                car.prefix,
                f"""ip route add default via 10.53.{number}.1 table 7; ip rule add fwmark 1 table 7
                tc qdisc add dev radio0 root {queue}
                nft 'add table ip steer; add chain ip steer out {{ type route hook output priority 0; }}'
                nft add rule ip steer out meta l4proto udp meta mark set 1""",
            )
            car.start()
        receiver.await_more("frames_received_total", 30)
        self.assertEqual(self.strays(), 0)

    def test_a_radio_that_returns_under_another_name_is_used(self) -> None:
        self.city()
        sender, receiver = self.peer(1, MODEM + GENERATED).start(), self.peer(2, MODEM + watching(1)).start()
        receiver.await_more("frames_received_total", 10)
        self.shell(sender.prefix, "ip link set radio0 down")
        until("it names its radio", lambda: "direct link is down" in sender.call("GET", "/ready")[1])
        self.shell(sender.prefix, "ip link set radio0 name radio1 up")
        receiver.await_more("frames_received_total", 30)

    def check_a_display_beside_a_router_is_served_after(self, *scripts: str) -> None:
        self.city()
        car, display = self.host("car2"), self.host("display")
        self.plug_in(car, 2)
        self.cable(display, "eth0", "screen")
        self.shell(display, "ip address add 10.53.2.9/24 dev eth0")
        self.shell(
            self.hub,
            """ip link add name lan up type bridge; ip address flush dev cell2
            ip link set cell2 master lan; ip link set screen master lan
            ip address add 10.53.2.1/24 dev lan""",
        )

        def received() -> int:
            link = json.loads(self.shell(display, "ip -s -j link show eth0"))[0]
            return int(link["stats64"]["rx"]["bytes"])

        self.car(1, ROAD)
        radio = '[direct]\ninterface = "radio0"\ngroup = "239.53.0.1:7401"\n'
        self.shell(car, "ip link property add dev modem0 altname cabin")
        output = watching(1) + 'rtp = "10.53.2.9:5004"\ninterface = "cabin"\n'
        viewer = self.member("car", 2, radio + output, car).start()
        until("it has had pictures", lambda: received() > 20_000)
        for script in scripts:
            self.shell(car, script)
            viewer.await_more("frames_received_total", 15)
        before = received()
        until("it has had more", lambda: received() > before + 100_000)

    def test_a_display_beside_a_router_is_served_though_their_ethernet_changes_its_name(self) -> None:
        self.check_a_display_beside_a_router_is_served_after(
            "ip link set modem0 down; ip link set modem0 name eth7 up; ip route add default via 10.53.2.1"
        )

    def test_so_it_is_once_the_car_has_left_a_depot_whose_subnet_covered_it(self) -> None:
        self.check_a_display_beside_a_router_is_served_after(*DEPOT_COMES_AND_GOES)

    def test_a_radio_that_is_routed_by_its_source_address_is_used(self) -> None:
        self.city()
        sender = self.peer(1, 'listen = "10.54.0.1:7401"\n' + MODEM + GENERATED)
        self.shell(
            sender.prefix,
            """ip route del 10.54.0.0/24; ip route add 10.54.0.0/24 dev radio0 table 7
            ip rule add from 10.54.0.1 table 7""",
        )
        sender.start()
        self.peer(2, MODEM + watching(1)).start().await_more("frames_received_total", 10)

    def test_a_car_that_starts_before_its_radio_has_an_address_waits_for_one(self) -> None:
        self.city()
        sender, receiver = self.peer(1, MODEM + GENERATED), self.peer(2, MODEM + watching(1)).start()
        self.shell(sender.prefix, "ip -4 address flush dev radio0")
        sender.start()
        until("it names its radio", lambda: "over cellular" in sender.call("GET", "/ready")[1])
        self.shell(sender.prefix, "ip address add 10.54.0.1/24 dev radio0")
        receiver.await_more("frames_received_total", 10)
        self.assertEqual(self.strays(), 0)

    def test_a_stream_ends_with_its_radio_and_costs_nothing_more(self) -> None:
        self.city()
        sender, receiver = self.car(1, GENERATED), self.car(2, watching(1))
        receiver.await_more("frames_repaired_total", 1)
        self.shell(sender.prefix, "ip link set radio0 down")
        until("it has no receiver", lambda: sender.api("GET", "status")["streaming"]["receivers"] == 0)
        until("nor has the other a stream", lambda: receiver.api("GET", "status")["path"] == "idle")
        time.sleep(2)  # for the last reports
        carried = self.carried()
        time.sleep(1.5)
        self.assertEqual(self.carried(), carried)
        self.shell(sender.prefix, "ip link set radio0 up")
        receiver.await_more("frames_repaired_total", 1)

    def test_a_display_on_the_ethernet_that_leads_to_the_modem_is_served(self) -> None:
        self.city()
        self.car(1, ROAD)
        self.car(2, watching(1) + 'rtp = "10.53.2.1:5004"\ninterface = "modem0"\n')
        until("the router's own port has had pictures", lambda: self.strays() > 20_000)

    def test_it_is_served_although_another_default_route_covered_it_for_a_while(self) -> None:
        self.city()
        self.car(1, ROAD)
        car = self.parked_car(2, watching(1) + 'rtp = "10.53.2.1:5004"\ninterface = "modem0"\n')
        self.shell(car.prefix, "ip link set modem0 down; ip route add default via 10.54.0.9 metric 9")
        car.start().await_more("frames_received_total", 30)
        self.shell(car.prefix, "ip link set modem0 up")
        until("the router's own port has had pictures", lambda: self.strays() > 20_000)

    def test_a_display_on_an_ethernet_without_arp_is_served(self) -> None:
        self.city()
        self.car(1, ROAD)
        car = self.parked_car(2, watching(1) + 'rtp = "10.55.0.3:5004"\n')
        self.shell(
            car.prefix,
            """ip link add screen0 type veth peer name far0; ip address add 10.55.0.1/24 dev screen0
            ip link set far0 up; ip link set screen0 arp off up""",
        )
        car.start()
        counts = "ip -s -j link show screen0"
        until(
            "it has had pictures",
            lambda: json.loads(self.shell(car.prefix, counts))[0]["stats64"]["tx"]["bytes"] > 20_000,
        )

    def test_a_camera_gpsd_and_a_display_are_not_sought_over_cellular(self) -> None:
        self.city()
        camera = '[video]\nsource = "rtsp://10.55.0.2/road"\ncapture_delay_ms = 5\nautostart = true\n'
        car = self.car(3, camera + watching(1) + 'rtp = "10.55.0.3:5004"\n', 'gpsd = "10.55.0.4:2947"')
        self.car(1, ROAD)
        car.await_more("frames_received_total", 30)
        car.await_more("frames_untaken_total", 30)
        self.assertEqual(self.strays(), 0)
        status = car.api("GET", "status")
        self.assertRegex(status["streaming"]["trouble"], r"10.55.0.2 .* over cellular.*\[video] interface")
        self.assertRegex(status["output_trouble"], r"10.55.0.3 .* over cellular.*outputs]] interface")
        self.assertRegex(status["gpsd_trouble"], r"10.55.0.4 .* over cellular.*gpsd_interface")
