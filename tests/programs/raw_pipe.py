"""Reads a raw output's pipe as the manual asks. As a program, it takes the pictures of the named pipe."""

import re
import subprocess
import sys
import unittest
from collections.abc import Iterator
from pathlib import Path

MARK = b"FRAME\n"


def pictures_of(path: Path) -> Iterator[bytes]:
    """The car ends a stream inside a picture that was not read by its deadline, so it is opened again."""
    part = MARK
    while part:
        with path.open("rb", buffering=0) as pipe:
            if not (header := re.match(rb"YUV4MPEG2 W(\d+) H(\d+) ", pipe.readline())):
                return
            size, part = len(MARK) + int(header[1]) * int(header[2]) * 3 // 2, b""
            while more := pipe.read(size - len(part)):
                if len(part := part + more) == size:
                    assert part.startswith(MARK)
                    yield part[len(MARK):]
                    part = b""


def start_player(test: unittest.TestCase, path: Path) -> None:
    player = subprocess.Popen([sys.executable, __file__, path])
    test.addCleanup(test.enterContext(player).kill)


if __name__ == "__main__":
    for _ in pictures_of(Path(sys.argv[1])):
        pass
