"""Unverified video that no car can draw on goes only to a player that labels it."""

import socket

from fleet import free_port, until
from labelling import ask_the_time
from scripted_camera import Camera, shoot
from test_cameras import CameraTest

LOST_VIEW = 1  # in a timestamp's last two bits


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
