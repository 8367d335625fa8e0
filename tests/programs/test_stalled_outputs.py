"""The car's computer stalls between its last reading of the clock and its handing a picture over.

A display that checks deadlines drops that picture. Any other player gets it late, which is a known bug.
"""

import socket
import time

from fleet import until
from known_bug import known_bug
from scripted_camera import Camera, age_ms, number_of, shoot
from test_cameras import RAW, UNMARKED, CameraTest

STALLS = 20


class StalledOutputs(CameraTest):
    def start(self, output: str) -> None:
        self.start_rtp(Camera(shoot()), "reencode = true", output)
        self.receiver.stop()
        self.receiver.let_hang(self.folder)
        self.receiver.start()

    def test_known_bug_a_pipes_reader_gets_the_picture_late(self) -> None:
        self.start(RAW)
        screen = self.open_screen()
        for _ in range(STALLS):
            screen.await_more(3)
            (self.folder / "stall").touch()
            until("it has stalled", lambda: not (self.folder / "stall").exists())
        oldest_ms = max(age_ms(number_of(each[UNMARKED:]), at) for each, at in screen.seen)
        with known_bug():
            self.assertLessEqual(oldest_ms, 50)

    def test_known_bug_a_player_that_does_not_ask_the_time_gets_it_late(self) -> None:
        player = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        player.bind(("127.0.0.1", 0))
        player.settimeout(30)
        self.start(f'rtp = "127.0.0.1:{player.getsockname()[1]}"')
        overdue_ms: list[float] = []
        while len(overdue_ms) < 5 * STALLS:
            packet = player.recv(2000)
            if packet[12] != 0x10 or packet[13] & 0x11 != 0x11:  # the start of a road that is to be shown
                continue
            suspended = time.clock_gettime(time.CLOCK_BOOTTIME) - time.monotonic()
            now = round((time.clock_gettime(time.CLOCK_MONOTONIC_RAW) + suspended) * 90000)
            deadline = int.from_bytes(packet[4:8], "big")
            overdue_ms.append(((now - deadline + 2**31) % 2**32 - 2**31) / 90)
            if len(overdue_ms) % 5 == 0:
                (self.folder / "stall").touch()
        self.assertLess(min(overdue_ms), 0)
        with known_bug():
            self.assertLessEqual(max(overdue_ms), 0)
