"""Stands in for a player that labels unverified video, which the car knows by its asking the time."""

import socket
import threading
import unittest


def ask_the_time(test: unittest.TestCase, port: int) -> None:
    """Until the test ends. The output must be running, and its port is free again on return."""
    with socket.socket(type=socket.SOCK_DGRAM) as player:
        player.bind(("127.0.0.1", port))
        player.settimeout(30)
        packet, car = player.recvfrom(2000)
    ended = threading.Event()
    test.addCleanup(ended.set)

    def ask() -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as asker:
            while not ended.wait(0.1):
                asker.sendto(bytes.fromhex("80cc0006") + packet[8:12] + b"TIME" + bytes(16), car)

    threading.Thread(target=ask, daemon=True).start()
