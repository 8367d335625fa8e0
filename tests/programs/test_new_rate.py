"""A viewer comes straight back to a sender that has fetched a new rate."""

from fleet import GENERATED, FleetTest, until, watching


class NewRate(FleetTest):
    def test_no_stream_that_is_watched_is_ended_for_it(self) -> None:
        self.found_city(cars=2)
        self.start_relays()
        sender, viewer = self.loopback_car(1, GENERATED).start(), self.loopback_car(2, watching(1)).start()
        (self.folder / "settings.toml").write_text("bitrate_mbps = 1\n")
        self.sidelink("apply")
        until("it has fetched them", lambda: sender.api("GET", "status")["settings_version"])
        viewer.api("DELETE", "watching/1")
        until("its core has taken them", lambda: sender.api("GET", "status")["settings"])
        viewer.api("PUT", "watching/1", output="ahead")
        viewer.await_more("frames_received_total", 2)
        stream = sender.api("GET", "status")["streaming"]["stream"]
        viewer.await_more("frames_received_total", 45)
        self.assertEqual(sender.api("GET", "status")["streaming"]["stream"], stream)
