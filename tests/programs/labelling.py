"""Stands in for a player that labels unverified video, which the car knows by its asking the time."""

import socket
import threading
import unittest


def question(packet: bytes) -> bytes:
    return bytes.fromhex("80cc0006") + packet[8:12] + b"TIME" + bytes(16)


def ask_the_time(test: unittest.TestCase, port: int) -> socket.socket:
    """Until the test ends. The output must be running. Close the socket to give its port to a real player."""
    player = test.enterContext(socket.socket(type=socket.SOCK_DGRAM))
    player.bind(("127.0.0.1", port))
    player.settimeout(30)
    packet, car = player.recvfrom(2000)
    ended = threading.Event()
    test.addCleanup(ended.set)

    def ask() -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as asker:
            while not ended.wait(0.1):
                asker.sendto(question(packet), car)

    threading.Thread(target=ask, daemon=True).start()
    return player
