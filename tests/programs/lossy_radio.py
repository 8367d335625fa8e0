"""A hop on the direct link between two cars on loopback, which loses the video packets of our choice."""

import select
import socket
import threading
import unittest
from collections.abc import Callable

from fleet import free_port

VIDEO_BYTES_MIN = 600  # nothing else on the direct link is as long


def lossy_radio(test: unittest.TestCase, to: str, loses: Callable[[int], bool]) -> str:
    """Gives the address to send to in place of `to`. `loses` is asked about each packet, by its count."""
    radio = test.enterContext(socket.socket(type=socket.SOCK_DGRAM))
    radio.bind(("127.0.0.1", free_port()))
    stop = threading.Event()

    def forward() -> None:
        packets = 0
        while not stop.is_set():
            if select.select([radio], [], [], 0.1)[0]:
                datagram = radio.recv(2000)
                video = len(datagram) >= VIDEO_BYTES_MIN
                packets += video
                if not (video and loses(packets)):
                    radio.sendto(datagram, ("127.0.0.1", int(to.split(":")[1])))

    thread = threading.Thread(target=forward)
    thread.start()
    test.addCleanup(thread.join)
    test.addCleanup(stop.set)
    return f"127.0.0.1:{radio.getsockname()[1]}"
