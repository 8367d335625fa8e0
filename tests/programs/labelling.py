"""Stands in for a player that labels unverified video, which the car knows by its asking the time."""

import socket
import threading
import unittest
from contextlib import suppress


def question(packet: bytes) -> bytes:
    return bytes.fromhex("80cc0006") + packet[8:12] + b"TIME" + bytes(16)


def ask_the_time(test: unittest.TestCase, port: int, decoder: int | None = None) -> None:
    """Until the test ends. The output must be running. Its packets go on to the `decoder` port, if any."""
    player = test.enterContext(socket.socket(type=socket.SOCK_DGRAM))
    player.bind(("127.0.0.1", port))
    player.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    player.settimeout(30)
    packet, car = player.recvfrom(2000)
    ended = threading.Event()
    test.addCleanup(ended.set)

    def ask() -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as asker:
            while not ended.wait(0.1):
                asker.sendto(question(packet), car)

    def pass_on() -> None:
        with suppress(OSError):  # The test has ended.
            while not ended.is_set():
                player.sendto(player.recv(2000), ("127.0.0.1", decoder))

    threading.Thread(target=ask, daemon=True).start()
    if decoder:
        threading.Thread(target=pass_on, daemon=True).start()
