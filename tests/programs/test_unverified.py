"""Unverified video that no car can draw on goes only to a player that labels it."""

import socket

from fleet import free_port, until
from labelling import ask_the_time, question
from scripted_camera import Camera, shoot
from test_cameras import CameraTest

LOST_VIEW, UNVERIFIED = 1, 2  # in a timestamp's last two bits
ANSWER = 204


class Unverified(CameraTest):
    def test_an_ordinary_player_gets_only_lost_views_and_the_status_says_why(self) -> None:
        port = free_port()
        with socket.socket(type=socket.SOCK_DGRAM) as player:
            player.bind(("127.0.0.1", port))
            player.settimeout(30)
            output = f'rtp = "127.0.0.1:{port}"\ncodec = "h264"'
            self.start_rtp(Camera(shoot()), "reencode = false\nrequire_reports = false", output)

            def enough_was_sent() -> bool:
                self.assertEqual({player.recv(2000)[7] % 4 for _ in range(200)}, {LOST_VIEW})
                return self.sender.metric("frames_sent_total") > 40

            until("the sender has sent enough", enough_was_sent)
        self.expect_said(self.receiver, "not known to label it")
        self.assertEqual(self.receiver.metric("frames_shown_total"), 0)
        ask_the_time(self, port)
        self.receiver.await_more("frames_shown_total", 10)

    def test_the_next_player_on_a_port_does_not_inherit_the_last_ones_promise(self) -> None:
        port = free_port()
        output = f'rtp = "127.0.0.1:{port}"\ncodec = "h264"'
        self.start_rtp(Camera(shoot()), "reencode = false\nrequire_reports = false", output)

        def player() -> socket.socket:
            each = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
            each.bind(("127.0.0.1", port))
            each.settimeout(30)
            return each

        def inherits() -> bool:
            with player() as first:
                unverified = 0
                while unverified < 3:
                    packet, car = first.recvfrom(2000)
                    if packet[1] != ANSWER:
                        first.sendto(question(packet), car)
                        unverified += packet[7] % 4 == UNVERIFIED
            self.receiver.await_more("frames_received_total", 3)
            with player() as second:
                return any(each[1] != ANSWER and each[7] % 4 == UNVERIFIED
                           for each in [second.recv(2000) for _ in range(10)])

        # On a busy computer, all of those frames may be late, so that none meets the closed port.
        self.assertLess(sum(inherits() for _ in range(3)), 3)

    def test_frames_for_a_player_that_wishes_a_disguise_are_no_rtp_to_the_next(self) -> None:
        port = free_port()
        output = f'rtp = "127.0.0.1:{port}"\ncodec = "h264"'
        self.start_rtp(Camera(shoot()), "reencode = false\nrequire_reports = false", output)
        with socket.socket(type=socket.SOCK_DGRAM) as player:
            player.bind(("127.0.0.1", port))
            player.settimeout(30)
            first_bytes: list[int] = []
            while len(first_bytes) < 30:
                packet, car = player.recvfrom(2000)
                if packet[1] != ANSWER:
                    player.sendto(question(packet)[:20] + bytes([0, 0, 0, 1, 0, 0, 0, 0]), car)
                    first_bytes += packet[:1] if packet[7] % 4 == UNVERIFIED else b""
        self.assertEqual(set(first_bytes), {0})
