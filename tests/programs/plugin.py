"""How a test's pipelines and players find the GStreamer plugin of the build under test."""

import functools
import os
import re
import subprocess

from fleet import SIDELINK


@functools.cache
def with_plugin() -> dict[str, str]:
    """The environment. A sanitizer's library must be loaded before a program that was built without it."""
    folder = SIDELINK.with_name("gstreamer")
    needed = subprocess.check_output(["ldd", folder / "libgstsidelink.so"], text=True)
    first = re.findall(r"/\S*/lib(?:asan|stdc\+\+)\S*", needed) if "libasan" in needed else []
    return os.environ | {
        "GST_PLUGIN_PATH": str(folder), "GST_REGISTRY": f"{folder}.registry",
        "LD_PRELOAD": " ".join(first), "ASAN_OPTIONS": "detect_leaks=0",
    }
