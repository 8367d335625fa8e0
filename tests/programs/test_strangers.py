"""Other users of the car's computer, and other hosts, can neither be its camera nor drive its API."""

import os
import signal
import socket
import subprocess
import unittest
from pathlib import Path

from fleet import until
from namespaces import can_make_namespaces
from scripted_camera import Camera, shoot
from test_cameras import CameraTest

STRANGER = 54321
SPACE = f"sidelink-{os.getpid()}-cameras"
NEAR = f"camera{os.getpid()}"
CABLE = f"""ip link add {NEAR} type veth peer name far netns {SPACE}
    ip address add 10.54.0.1/24 dev {NEAR}; ip link set {NEAR} up
    for host in 0.2 0.3 1.2; do ip -n {SPACE} address add 10.54.$host/24 dev far; done
    ip -n {SPACE} link set far up; ip -n {SPACE} route add 239.0.0.0/8 dev far"""


@unittest.skipUnless(can_make_namespaces(), "other users and other hosts need root and iproute2")
class Strangers(CameraTest):
    def film_from(self, udp: socket.socket, host: str = "127.0.0.1") -> Camera:
        camera = Camera(shoot())
        self.addCleanup(camera.close)
        camera.udp.close()
        camera.udp = udp
        camera.output = lambda packet: udp.sendto(packet, (host, self.port))
        return camera

    def expect_ignored(self, camera: Camera, reason: str) -> None:
        until("it has sent for a while", lambda: len(camera.last_packets) > 60)
        self.assertEqual(self.receiver.metric("frames_received_total"), 0)
        self.expect_trouble(reason)

    def test_another_user_may_read_the_api_and_change_nothing(self) -> None:
        car = self.loopback_car(2, '[[outputs]]\nname = "ahead"\nwatch = 1\n').start()
        car.prefix = ["setpriv", f"--reuid={STRANGER}", f"--regid={STRANGER}", "--clear-groups"]
        code, text = car.call("PUT", "/v1/position", '{"latitude":1,"longitude":1}')
        self.assertEqual(code, 403)
        self.assertIn(f"user {STRANGER} is not the car's own", text)
        self.assertEqual(car.call("DELETE", "/v1/watching/1")[0], 403)
        self.assertEqual(car.api("GET", "status")["watching"][0]["car"], 1)
        car.prefix = []
        self.assertEqual(car.api("DELETE", "watching/1")["watching"], [])

    def test_a_client_that_does_not_wait_for_its_answer_is_named_in_the_log(self) -> None:
        car = self.loopback_car(2, "").start()
        host, port = car.http.split(":")
        car.send(signal.SIGSTOP)
        with socket.create_connection((host, int(port))) as client:
            client.sendall(f"DELETE /v1/site HTTP/1.1\r\nHost: {car.http}\r\n\r\n".encode())
        car.send(signal.SIGCONT)
        until("the log says why", lambda: "refused: its socket is closed" in car.log.read_text())

    def test_a_member_of_the_cars_group_is_its_own_software(self) -> None:
        self.expect_own_software(STRANGER, "navigator")

    def test_so_is_a_user_whose_first_group_it_is(self) -> None:
        self.expect_own_software(os.getegid(), "")

    def expect_own_software(self, first_group: int, listed: str) -> None:
        car = self.loopback_car(2, "")
        Path(self.folder, "passwd").write_text(f"navigator:x:{STRANGER}:{first_group}::/:/bin/false\n")
        Path(self.folder, "group").write_text(f"cars:x:{os.getegid()}:{listed}\n")
        mounts = "; ".join(f"mount --bind {self.folder}/{name} /etc/{name}" for name in ("passwd", "group"))
        car.program[:0] = ["unshare", "--mount", "sh", "-ec", mounts + '; exec "$@"', "-"]
        car.start().prefix = ["setpriv", f"--reuid={STRANGER}", f"--regid={STRANGER}", "--clear-groups"]
        car.api("PUT", "position", latitude=1, longitude=1)

    def test_another_user_is_not_the_camera_though_it_comes_first(self) -> None:
        self.start_cars(f'rtp = "127.0.0.1:{self.port}"')
        udp = socket.socket(type=socket.SOCK_DGRAM)
        os.fchown(udp.fileno(), STRANGER, STRANGER)
        self.expect_ignored(self.film_from(udp), f"user {STRANGER} is not the car's own")
        self.film_from(socket.socket(type=socket.SOCK_DGRAM))
        self.open_screen().await_more(20)

    def test_only_the_host_that_is_named_is_the_camera(self) -> None:
        self.start_cars(f'rtp = "127.0.0.1:{self.port}"\nrtp_from = "127.0.0.3"')
        self.expect_ignored(self.film_from(socket.socket(type=socket.SOCK_DGRAM)), "the camera is 127.0.0.3")
        udp = socket.socket(type=socket.SOCK_DGRAM)
        udp.bind(("127.0.0.3", 0))
        self.film_from(udp)
        self.open_screen().await_more(20)

    def make_room_for_cameras(self) -> None:
        subprocess.check_call(["ip", "netns", "add", SPACE])
        self.addCleanup(subprocess.call, ["ip", "netns", "delete", SPACE])
        self.addCleanup(subprocess.call, ["ip", "link", "delete", NEAR])

    def film_at(self, host: str, to: str = "10.54.0.1") -> Camera:
        ours, theirs = socket.socketpair()
        with ours, theirs:
            hand_over = (
                f"from socket import *; udp = socket(type=SOCK_DGRAM); udp.bind(('{host}', 0));"
                "send_fds(socket(fileno=0), [b' '], [udp.fileno()])"
            )
            command = ["ip", "netns", "exec", SPACE, "python3", "-c", hand_over]
            subprocess.check_call(command, stdin=theirs.fileno())
            return self.film_from(socket.socket(fileno=socket.recv_fds(ours, 1, 1)[1][0]), to)

    def test_a_multicast_camera_is_joined_though_its_link_comes_late_and_is_reset(self) -> None:
        self.make_room_for_cameras()
        self.start_cars(f'rtp = "239.1.1.1:{self.port}"\nrtp_from = "10.54.0.2"')
        until("it says why", lambda: "cannot join the multicast group" in self.sender.log.read_text())
        subprocess.check_call(["sh", "-ec", CABLE])
        self.film_at("10.54.0.2", "239.1.1.1")
        screen = self.open_screen()
        screen.await_more(20)
        subprocess.check_call(["sh", "-ec", f"ip link delete {NEAR}; {CABLE}"])
        screen.await_more(20)

    def test_a_multicast_camera_is_joined_again_when_its_link_returns_with_the_same_index(self) -> None:
        self.make_room_for_cameras()
        subprocess.check_call(["sh", "-ec", CABLE.replace(f"add {NEAR}", f"add {NEAR} index 500")])
        self.start_cars(f'rtp = "239.1.1.1:{self.port}"\nrtp_from = "10.54.0.2"')
        self.film_at("10.54.0.2", "239.1.1.1")
        self.open_screen().await_more(20)
        subprocess.check_call(["sh", "-ec", f"""ip link set {NEAR} netns {SPACE}
            ip -n {SPACE} link set {NEAR} netns $$
            ip address add 10.54.0.1/24 dev {NEAR}; ip link set {NEAR} up"""])
        self.receiver.await_more("frames_received_total", 20)

    def test_a_host_that_is_not_named_must_be_alone_on_a_private_link(self) -> None:
        self.make_room_for_cameras()
        subprocess.check_call(["sh", "-ec", CABLE + "; ip route add 10.54.1.0/24 via 10.54.0.2"])
        links = f'interface = "{NEAR}"\n[cellular]\ninterface = "wwan0"'
        self.start_cars(f'rtp = "10.54.0.1:{self.port}"\n{links}')
        self.expect_ignored(self.film_at("10.54.1.2"), "not on a private link")
        self.film_at("10.54.0.2")
        screen = self.open_screen()
        screen.await_more(20)
        rival = self.film_at("10.54.0.3")
        until("the view is lost", lambda: self.receiver.api("GET", "status")["watching"][0]["view_lost"])
        rival.close()
        screen.await_more(20)
