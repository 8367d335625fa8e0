"""Wrong wall clocks for real processes."""

import struct
import tempfile

from fleet import SIDELINK

DAY_S = 86400
_FOLDER = tempfile.TemporaryDirectory()  # for the files from which wrong_date.so reads its error


def shifted(seconds: float) -> list[str]:
    """A command prefix that runs a program with its wall clock that far ahead."""
    path = f"{_FOLDER.name}/{round(seconds)}"
    with open(path, "ab") as spell:
        if spell.tell() == 0:  # a running process may have it mapped
            spell.write(struct.pack("qqq", 0, 9_999_999_999, round(seconds)))
    return [
        "env",
        f"LD_PRELOAD={SIDELINK.with_name('wrong_date.so')}",
        f"WRONG_DATE={path}",
        "ASAN_OPTIONS=verify_asan_link_order=0",
    ]
