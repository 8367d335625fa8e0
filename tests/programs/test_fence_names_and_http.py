"""No question to a name server, and no answer to an HTTP client, leaves by the modem."""

import os
import sys
from subprocess import PIPE, Popen

from fence import FenceTest
from fleet import Member, until
from known_bug import known_bug

CAMERA = '[video]\nsource = "rtsp://camera.example/road"\ncapture_delay_ms = 5\nautostart = true\n'
# Each line of its input makes it ask once more on the same connection.
CLIENT = """import http.client, sys
link = http.client.HTTPConnection(sys.argv[1], int(sys.argv[2]), timeout=20)
for _ in sys.stdin:
    try:
        link.request("GET", "/health")
        answer = link.getresponse()
        answer.read()
        print(answer.status, flush=True)
    except OSError:
        print(0, flush=True)"""
# It knows every name as 10.54.0.9. Given a second address, it only passes the questions on to that.
NAME_SERVER = """import socket, sys
port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
port.bind((sys.argv[1], 53))
print("ready", flush=True)
while True:
    question, asker = port.recvfrom(512)
    if sys.argv[2:]:
        socket.socket(socket.AF_INET, socket.SOCK_DGRAM).sendto(question, (sys.argv[2], 53))
    record = bytes.fromhex("c00c 0001 0001 0000003c 0004 0a360009") if question[-3] == 1 else b""
    head = question[:2] + bytes([0x81, 0x80, 0, 1, 0, len(record) > 0, 0, 0, 0, 0])
    port.sendto(head + question[12:] + record, asker)"""
# It answers from a table of "NAME ADDRESS" and "NAME refused", and notes each name that it is asked for.
ZONE = """import socket, sys
port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
port.bind(("10.54.0.9", 53))
print("ready", flush=True)
while True:
    question, asker = port.recvfrom(512)
    name = "".join(chr(each) if each > 32 else "." for each in question[13:-5])
    with open(sys.argv[1], "a") as asked:
        print(name, file=asked)
    known = [row.split()[1] for row in sys.argv[2:] if row.split()[0] == name]
    ipv6 = question[-3] == 28
    records = b""
    for address in (each for each in known if (":" if ipv6 else ".") in each):
        data = socket.inet_pton(socket.AF_INET6 if ipv6 else socket.AF_INET, address)
        records = b"\\xc0\\x0c" + question[-4:] + bytes([0, 0, 0, 60, 0, len(data)]) + data
    code = 3 if not known else 5 if "refused" in known and not records else 0
    head = question[:2] + bytes([0x81, 0x80 + code, 0, 1, 0, len(records) > 0, 0, 0, 0, 0])
    port.sendto(head + question[12:] + records, asker)"""
# It stands where nscd does, and passes each lookup of the camera on by the modem.
NAME_CACHE = """import socket, sys
door = socket.socket(socket.AF_UNIX)
door.bind(sys.argv[1])
door.listen()
print("ready", flush=True)
while True:
    with door.accept()[0] as asker:
        if b"camera" in asker.recv(512):
            socket.socket(socket.AF_INET, socket.SOCK_DGRAM).sendto(b"camera", ("10.53.1.1", 53))"""
# Two taps, and the wire between them. They are opened with the flags of QEMU, or of OpenVPN.
OF_GUEST, OF_VPN = 0x5002, 0x1002
TAPS = """import contextlib, fcntl, os, select, struct, sys
taps = [os.open("/dev/net/tun", os.O_RDWR) for _ in range(2)]
for tap, name in zip(taps, (b"host0", b"guest0")):
    fcntl.ioctl(tap, 0x400454CA, struct.pack("16sH22x", name, int(sys.argv[1])))
print("ready", flush=True)
while True:
    for tap in select.select(taps, [], [])[0]:
        with contextlib.suppress(OSError):
            os.write(sum(taps) - tap, os.read(tap, 9000))"""
VPN = """ip link add vpn0 up type vxlan id 7 remote {far} dstport 4789
    ip address add 10.200.0.{own}/24 dev vpn0"""


class Names(FenceTest):
    def seeker(self, resolver: str, keys: str = "") -> Member:
        self.city()
        car = self.parked_car(1, CAMERA + keys)
        self.shell(car.prefix, "ip link add camera0 up type veth peer name lens0; ip link set lens0 up")
        self.shell(car.prefix, "nft flush ruleset")
        self.shell(
            self.hub,
            """ip address add 10.54.0.9/24 dev air; nft add counter inet carrier asked
            nft 'insert rule inet carrier door iifname air udp dport 53 counter name asked'""",
        )
        self.hosts_file, listed = self.folder / "hosts", self.folder / "resolv.conf"
        listed.write_text(resolver)
        self.hosts_file.touch()
        mounts = f"mount --bind {listed} /etc/resolv.conf; mount --bind {self.hosts_file} /etc/hosts"
        car.program[:0] = ["unshare", "--mount", "sh", "-ec", mounts + '; exec "$@"', "-"]
        return car

    def was_asked(self) -> bool:
        return "packets 0 " not in self.shell(self.hub, "nft list counter inet carrier asked")

    def serve_names(self, host: list[str], *addresses: str, script: str = NAME_SERVER) -> None:
        server = self.enterContext(Popen([*host, sys.executable, "-c", script, *addresses], stdout=PIPE))
        self.addCleanup(server.kill)
        assert server.stdout
        self.assertEqual(server.stdout.readline(), b"ready\n")

    def await_the_camera(self, car: Member) -> None:
        until("it finds the camera", lambda: "cannot connect" in str(car.api("GET", "status")))

    def pass_over_the_modems_server(self, keys: str) -> Member:
        car = self.seeker("nameserver 10.53.1.1\nnameserver 10.54.0.9\n", keys).start()
        until("it says why", lambda: "name server 10.53.1.1 was not asked" in car.log.read_text())
        self.assertTrue(self.was_asked())
        return car

    def test_a_cameras_name_is_sought_in_files_and_on_its_own_link_and_not_by_the_modem(self) -> None:
        car = self.pass_over_the_modems_server("")
        self.hosts_file.write_text("10.54.0.9 camera.example\n")
        self.await_the_camera(car)
        self.assertEqual(self.strays(), 0)

    def test_a_name_server_on_a_closed_link_is_asked_though_the_camera_has_another(self) -> None:
        self.pass_over_the_modems_server('interface = "camera0"\n')
        self.assertEqual(self.strays(), 0)

    def test_the_second_name_servers_answer_is_taken_if_the_first_is_not_running(self) -> None:
        car = self.seeker("options timeout:30\nnameserver 10.54.0.8\nnameserver 10.54.0.9\n")
        self.shell(self.hub, "ip address add 10.54.0.8/24 dev air")
        self.serve_names(self.hub, "10.54.0.9")
        self.await_the_camera(car.start())

    def test_a_link_local_name_server_on_the_modem_is_not_asked(self) -> None:
        car = self.seeker("nameserver fe80::53%modem0\n")
        self.shell(
            car.prefix,
            """echo 0 > /proc/sys/net/ipv6/conf/all/disable_ipv6
            ip address add fe80::2/64 dev radio0 nodad metric 1
            ip link set modem0 arp off; ip address add fe80::7/64 dev modem0 nodad""",
        )
        car.start()
        until("it has looked", lambda: "cannot find" in car.log.read_text())
        self.assertIn("name server fe80::53 was not asked", car.log.read_text())

    def test_a_lookup_under_way_does_not_fall_back_to_the_modem(self) -> None:
        car = self.seeker("options timeout:2 attempts:2\nnameserver 10.54.0.9\n")
        self.shell(self.hub, "nft 'add rule inet carrier door iifname air udp dport 53 drop'")
        car.start()
        until("it has asked", self.was_asked)
        self.shell(car.prefix, "ip link set radio0 down")
        until("it has given up", lambda: "cannot find" in car.log.read_text())
        self.assertEqual(self.strays(), 0)

    def seek_in_zone(self, *rows: str) -> tuple[str, set[str]]:
        """The car's status once it has looked, and the names that it asked for."""
        car = self.seeker("nameserver 10.54.0.9\nsearch car.lan depot.lan\noptions ndots:2\n")
        asked = self.folder / "asked"
        self.serve_names(self.hub, str(asked), *rows, script=ZONE)
        car.start()
        until("it has looked", lambda: "cannot " in str(car.api("GET", "status")))
        return str(car.api("GET", "status")), set(asked.read_text().split())

    def check_the_search_ends_at(self, address: str) -> None:
        own, other = "camera.example.car.lan", "camera.example.depot.lan"
        status, asked = self.seek_in_zone(f"{own} {address}", f"{other} 10.54.0.11", f"{other} fd54::11")
        self.assertIn("cannot connect", status)
        self.assertEqual(asked, {own})

    def test_the_search_ends_in_the_first_domain_that_has_an_ipv4_address(self) -> None:
        self.check_the_search_ends_at("10.54.0.9")

    def test_or_an_ipv6_address(self) -> None:
        self.check_the_search_ends_at("fd54::9")

    def test_an_ipv6_camera_is_found_though_the_question_for_ipv4_is_refused(self) -> None:
        refusals = [f"camera.example{domain} refused" for domain in (".car.lan", ".depot.lan", "")]
        status, _ = self.seek_in_zone("camera.example.car.lan fd54::9", *refusals)
        self.assertIn("cannot connect", status)

    def test_the_systems_sources_of_names_are_taken_in_its_order(self) -> None:
        car = self.seeker("nameserver 10.54.0.9\n")
        self.hosts_file.write_text("10.54.0.9 camera.example\n")
        self.serve_names(self.hub, "10.54.0.9")
        (self.folder / "sources").write_text("hosts: dns files\n")
        mount = f"mount --bind {self.folder}/sources /etc/nsswitch.conf"
        car.program[:0] = ["unshare", "--mount", "sh", "-ec", mount + '; exec "$@"', "-"]
        self.await_the_camera(car.start())
        self.assertTrue(self.was_asked())

    def test_a_resolver_on_the_car_is_not_asked(self) -> None:
        car = self.seeker("nameserver 127.0.0.53\nnameserver 10.54.0.1\n")
        for address in ("127.0.0.53", "10.54.0.1"):
            self.serve_names(car.prefix, address, "10.53.1.1")
        car.start()
        until("it has looked", lambda: "cannot " in str(car.api("GET", "status")))
        self.assertEqual(self.strays(), 0)
        self.assertIn("it runs on this car", str(car.api("GET", "status")))
        self.hosts_file.write_text("10.54.0.8 other # camera.example\n10.54.0.9\tfront Camera.example\n")
        self.await_the_camera(car)
        self.assertEqual(self.strays(), 0)

    def test_known_bug_a_name_cache_on_the_car_passes_a_name_on_by_the_modem(self) -> None:
        car = self.seeker("nameserver 10.54.0.9\n")
        (self.folder / "nscd").mkdir()
        self.serve_names(car.prefix, str(self.folder / "nscd/socket"), script=NAME_CACHE)
        self.serve_names(self.hub, "10.54.0.9")
        mount = f"mount -t tmpfs none /run; ln -s {self.folder}/nscd /run/nscd"
        car.program[:0] = ["unshare", "--mount", "sh", "-ec", mount + '; exec "$@"', "-"]
        self.await_the_camera(car.start())
        with known_bug():
            self.assertEqual(self.strays(), 0)

    def test_a_router_that_is_the_modem_is_not_asked_though_the_camera_is_on_its_link(self) -> None:
        self.pass_over_the_modems_server('interface = "modem0"\n')
        self.assertEqual(self.strays(), 0)


class Clients(FenceTest):
    def open_car(self, listen: str = "0.0.0.0", ipv6: bool = False) -> Member:
        self.city(ipv6=ipv6)
        car = self.parked_car(1, "")
        self.port = car.http.split(":")[1]
        car.config.write_text(car.config.read_text().replace(car.http, f"{listen}:{self.port}"))
        self.shell(self.hub, "ip address add 10.54.0.9/24 dev air")
        return car

    def connect(self, host: list[str], address: str) -> Popen[str]:
        command = [*host, sys.executable, "-c", CLIENT, address, self.port]
        return self.enterContext(Popen(command, stdin=PIPE, stdout=PIPE, text=True))

    def ask(self, client: Popen[str]) -> int:
        assert client.stdin
        assert client.stdout
        print(file=client.stdin, flush=True)
        return int(client.stdout.readline())

    def test_an_open_http_port_answers_by_any_link_but_the_modem(self) -> None:
        car = self.open_car().start()
        self.assertEqual(self.ask(self.connect(self.hub, "10.54.0.1")), 200)
        self.assertEqual(self.ask(self.connect(car.prefix, "10.53.1.2")), 200)
        self.assertEqual(self.ask(self.connect(self.relays[0].prefix, "10.53.1.2")), 0)

    def test_a_link_local_client_is_answered_on_a_link_that_came_up_after_the_modem(self) -> None:
        car = self.open_car("[::]")
        self.shell(
            car.prefix,
            """echo 0 > /proc/sys/net/ipv6/conf/all/disable_ipv6
            ip link set modem0 arp off; ip address add fe80::7/64 dev modem0 nodad metric 1
            ip address add fe80::2/64 dev radio0 nodad""",
        )
        self.shell(self.hub, "echo 0 > /proc/sys/net/ipv6/conf/air/disable_ipv6")
        self.shell(self.hub, "ip address add fe80::9/64 dev air nodad")
        car.start()
        self.assertEqual(self.ask(self.connect(self.hub, "fe80::2%air")), 200)

    def test_a_client_is_answered_though_the_routes_prefer_another_link_to_its_subnet(self) -> None:
        car = self.open_car()
        self.cable(car.prefix, "depot0", "depot")
        self.shell(self.hub, "ip link set depot master air")
        self.shell(
            car.prefix,
            """ip address add 10.54.0.77/24 dev depot0 metric 9
            for each in all depot0 radio0; do echo 0 > /proc/sys/net/ipv4/conf/$each/rp_filter; done
            echo 1 > /proc/sys/net/ipv4/conf/all/arp_ignore
            echo 2 > /proc/sys/net/ipv4/conf/all/arp_announce""",
        )
        car.start()
        client = self.connect(self.hub, "10.54.0.77")
        self.assertEqual([self.ask(client), self.ask(client)], [200, 200])

    def check_an_open_connection_stays_off_the_modem(self, listen: str) -> None:
        car = self.open_car(listen).start()
        self.assertEqual(self.ask(self.connect(self.hub, "10.54.0.1")), 200)
        self.shell(car.prefix, "ip link set radio0 down")
        car.stop()
        # Its farewell would be ahead of this one byte.
        last = "import socket; socket.socket(type=socket.SOCK_DGRAM).sendto(b'x', ('10.53.1.1', 9))"
        self.shell(car.prefix, f'{sys.executable} -c "{last}"')
        until("the byte has come", self.strays)
        self.assertEqual(self.strays(), 29)

    def test_an_open_connection_does_not_fall_back_to_the_modem(self) -> None:
        self.check_an_open_connection_stays_off_the_modem("0.0.0.0")

    def test_nor_does_one_to_a_port_of_both_families(self) -> None:
        self.check_an_open_connection_stays_off_the_modem("[::]")

    def beyond_a_tap(self, car: Member, flags: int) -> list[str]:
        if not os.path.exists("/dev/net/tun"):
            self.skipTest("this machine has no taps")
        guest = self.host("guest")
        wire = self.enterContext(Popen([*car.prefix, sys.executable, "-c", TAPS, str(flags)], stdout=PIPE))
        self.addCleanup(wire.kill)
        assert wire.stdout
        self.assertEqual(wire.stdout.readline(), b"ready\n")
        self.shell(car.prefix, f"ip link set guest0 netns {guest[-1]}")
        for host, name, number in ((car.prefix, "host0", 1), (guest, "guest0", 2)):
            self.shell(host, f"ip link set {name} up; ip address add 10.201.0.{number}/24 dev {name}")
        return guest

    def test_a_virtual_machine_on_a_tap_is_answered(self) -> None:
        car = self.open_car()
        guest = self.beyond_a_tap(car, OF_GUEST)
        car.start()
        self.assertEqual(self.ask(self.connect(guest, "10.201.0.1")), 200)

    def test_a_vpn_on_a_tap_is_answered_only_while_the_default_route_is_not_the_modems(self) -> None:
        car = self.open_car()
        office = self.beyond_a_tap(car, OF_VPN)
        car.start()
        self.assertEqual(self.ask(self.connect(office, "10.201.0.1")), 0)
        self.shell(car.prefix, "ip route replace default via 10.54.0.9")
        self.assertEqual(self.ask(self.connect(office, "10.201.0.1")), 200)

    def test_of_a_bridge_with_such_a_vpn_only_the_other_ports_are_answered(self) -> None:
        car, seat = self.open_car(), self.host("seat")
        office = self.beyond_a_tap(car, OF_VPN)
        self.shell(
            car.prefix,
            f"""ip link add name lan up type bridge; ip address flush dev host0; ip link set host0 master lan
            ip link add cabin up master lan type veth peer name seat0 netns {seat[-1]}
            ip address add 10.201.0.1/24 dev lan""",
        )
        self.shell(seat, "ip link set seat0 up; ip address add 10.201.0.3/24 dev seat0")
        car.start()
        self.assertEqual(self.ask(self.connect(seat, "10.201.0.1")), 200)
        self.assertEqual(self.ask(self.connect(office, "10.201.0.1")), 0)

    def test_that_vpn_is_answered_once_the_default_route_is_by_another_port_of_its_bridge(self) -> None:
        car, router = self.open_car(), self.host("router")
        office = self.beyond_a_tap(car, OF_VPN)
        self.shell(
            car.prefix,
            f"""ip link add name lan up type bridge; ip address flush dev host0; ip link set host0 master lan
            ip link add depot up master lan type veth peer name lan0 netns {router[-1]}
            ip address add 10.201.0.1/24 dev lan; ip route replace default via 10.201.0.3""",
        )
        self.shell(router, "ip link set lan0 up; ip address add 10.201.0.3/24 dev lan0")
        car.start()
        self.assertEqual(self.ask(self.connect(router, "10.201.0.1")), 200)
        self.assertEqual(self.ask(self.connect(office, "10.201.0.1")), 200)
        self.shell(car.prefix, "ip route replace default via 10.201.0.2")
        self.assertEqual(self.ask(self.connect(office, "10.201.0.1")), 0)

    def test_a_vpn_that_only_a_rule_for_tcp_leads_into_is_not_answered_over_the_modem(self) -> None:
        car = self.open_car("[::]", ipv6=True)
        self.shell(car.prefix, VPN.format(far="10.54.0.9", own=1) + """; nft flush ruleset
            ip address add fd77::1/64 dev vpn0 nodad
            ip -6 route add default dev vpn0 table 7
            ip -6 rule add ipproto tcp lookup 7""")
        self.shell(self.hub, VPN.format(far="10.54.0.1", own=9) + """
            ip address add fd88::5/128 dev vpn0 nodad
            ip route add fd77::/64 dev vpn0
            ip neigh add fd77::1 lladdr 2:0:0:0:0:77 dev vpn0""")
        self.shell(car.prefix, "ip link set vpn0 address 2:0:0:0:0:77")
        car.start()
        self.assertEqual(self.ask(self.connect(self.hub, "fd77::1")), 0)
        self.shell(car.prefix, "ip -6 route flush default; ip -6 route add default dev radio0")
        self.assertEqual(self.ask(self.connect(self.hub, "fd77::1")), 200)

    def test_a_vpn_is_answered_only_while_the_default_route_is_not_the_modems(self) -> None:
        car = self.open_car()
        self.shell(car.prefix, VPN.format(far="10.53.100.1", own=1) + "; nft flush ruleset")
        self.shell(self.hub, VPN.format(far="10.54.0.1", own=9))
        self.shell(car.prefix, "ip route replace default via 10.54.0.9")
        car.start()
        client = self.connect(self.hub, "10.200.0.1")
        self.assertEqual(self.ask(client), 200)
        self.shell(car.prefix, "ip route replace default via 10.53.1.1")
        self.assertEqual(self.ask(client), 0)
