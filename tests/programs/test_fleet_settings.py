"""The fleet's settings change what running cars do on a lossy radio, but for those that a car has pinned."""

import random

from fleet import GENERATED, FleetTest, until, watching
from lossy_radio import lossy_radio

GROUP = '[[groups]]\nname = "trial"\ncars = ["1-2"]\nresend = true\nadaptive = false\nbitrate_mbps = 1\n'


class FleetSettings(FleetTest):
    def test_a_group_resends_and_keeps_its_frames_whole_until_that_is_undone(self) -> None:
        self.found_city(cars=2)
        self.start_relays()
        viewer = self.loopback_car(2, watching(1)).start()
        dice, loss = random.Random(1), [0.0]
        self.direct[2] = lossy_radio(self, self.direct[2], lambda _: dice.random() < loss[0])
        sender = self.loopback_car(1, GENERATED, 'pin = ["bitrate_mbps"]').start()

        def apply(text: str, version: int, wanted: dict[str, bool]) -> None:
            loss[0] = 0
            (self.folder / "settings.toml").write_text(text)
            self.sidelink("apply")
            for car in (sender, viewer):
                until("it has fetched them", lambda: car.api("GET", "status")["settings_version"] == version)
            sender.api("DELETE", "streaming")
            until("they are in force", lambda: sender.api("GET", "status")["settings"] == wanted)
            sender.api("PUT", "streaming")
            viewer.await_more("frames_received_total", 30)
            loss[0] = 0.3

        apply("resend = false\n" + GROUP, 1, {"resend": True, "adaptive": False})
        self.assertEqual(viewer.api("GET", "status")["settings"]["bitrate_mbps"], 1)
        small = sender.metric("frames_small_total")
        sent_bytes, frames = sender.metric("stream_bytes_total"), sender.metric("frames_sent_total")
        sender.await_more("packets_resent_total", 50)
        sender.await_more("frames_sent_total", 90)
        self.assertEqual(sender.metric("frames_small_total"), small)
        frames = sender.metric("frames_sent_total") - frames
        self.assertGreater((sender.metric("stream_bytes_total") - sent_bytes) / frames, 3e6 / 8 / 30)

        apply("", 2, {})
        resent = sender.metric("packets_resent_total")
        sender.await_more("frames_small_total", 30)
        self.assertEqual(sender.metric("packets_resent_total"), resent)
