"""An application that pauses its pipeline with a picture on the way: pausing.py PIPELINE.

After the line `hold` on its input, it pauses for 0.1 s whenever a picture leaves the element named `here`,
and after `stay` once and for good. `play` ends both. It prints when it has done so. If the element named
`sink` is a fakesink, it also prints what that would have on its screen.
"""

import importlib
import sys
import threading
import time
from typing import Any

importlib.import_module("gi").require_version("Gst", "1.0")
Gst = importlib.import_module("gi.repository.Gst")
Gst.init(None)
pipeline = Gst.parse_launch(sys.argv[1])
sink = pipeline.get_by_name("sink")
order = "play"


def say(line: str) -> None:
    sys.stdout.write(f"{line}\n")
    sys.stdout.flush()


def is_road(buffer: Any) -> bool:
    return buffer.get_reference_timestamp_meta(None) is not None


def aside(state: Any) -> threading.Thread:
    thread = threading.Thread(target=pipeline.set_state, args=[state])
    thread.start()
    return thread


def on_the_way(_pad: Any, info: Any) -> Any:
    global order
    if order == "hold":
        aside(Gst.State.PAUSED).join()
        time.sleep(0.1)
        aside(Gst.State.PLAYING).join()
        say("held")
    elif order == "stay" and is_road(info.get_buffer()):
        order = "play"
        say("paused")
        aside(Gst.State.PAUSED)
        time.sleep(0.1)
    return Gst.PadProbeReturn.OK


pipeline.get_by_name("here").get_static_pad("src").add_probe(Gst.PadProbeType.BUFFER, on_the_way)
if sink.get_factory().get_name() == "fakesink":
    for event in "handoff", "preroll-handoff":
        sink.connect(event, lambda _, buffer, _pad: say("road" if is_road(buffer) else "notice"))
pipeline.set_state(Gst.State.PLAYING)
for line in sys.stdin:
    order = line.strip()
    if order == "play":
        pipeline.set_state(Gst.State.PLAYING)
