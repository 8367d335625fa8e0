"""A display must hear its car from the first packet, or it can take a picture's tail for a picture."""

import os
import socket
import struct
import tempfile
import unittest
from pathlib import Path

from . import machine, video
from .scenes import crew
from .scenes.links import HOST
from .scenes.town import founded

_STREAM = crew.Stream([1, 2], 1)


class Displays(unittest.TestCase):
    def test_a_picture_that_begins_before_the_filming_is_heard_whole(self) -> None:
        units = [b"\x67 own", b"\x68 own", b"\x65 own"]
        with tempfile.TemporaryDirectory() as folder:
            with (founded(os.environ["SIDELINK"], Path(folder), 1, [_STREAM.cars]) as town,
                  socket.socket(type=socket.SOCK_DGRAM) as car):
                def send(number: int) -> None:
                    header = struct.pack(">BBHII", 0x80, (number == 2) << 7 | 96, number, 0, 7)
                    car.sendto(header + units[number], (HOST, video.DISPLAY_PORT + 4))

                crew.set_up(town, _STREAM, 0)
                send(0)
                start = town.clock.now()
                filming = crew.film(town, [_STREAM], (start, start + 3))
                town.clock.sleep_until(start + 0.5)
                send(1)
                send(2)
                machine.join([filming])
            screen = crew.footage(town, [_STREAM]).screens[2]
        self.assertEqual([screened.number for screened in screen], [video.VIEW_LOST])
