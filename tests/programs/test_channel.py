"""Real cars that hear each other share the channel, and say so when it is full."""

from fleet import GENERATED, FleetTest, Member, until, watching


class SharedChannel(FleetTest):
    def start_pair(self, sender: int, percent: int) -> tuple[Member, Member]:
        keys = f"channel_percent = {percent}\n"
        return (
            self.loopback_car(sender, keys + GENERATED).start(),
            self.loopback_car(sender + 1, keys + watching(sender)).start(),
        )

    def test_streams_narrow_to_even_shares(self) -> None:
        self.found_city(cars=4)
        self.start_relays()
        pairs = [self.start_pair(1, 40), self.start_pair(3, 40)]
        for sender, receiver in pairs:
            until("it counts both streams", lambda: sender.metric("channel_streams") == 2)
            channel = sender.api("GET", "status")["channel"]
            self.assertEqual(channel["standing"], "sending")
            self.assertAlmostEqual(channel["fair_mbps"], 2.5, delta=0.3)
            receiver.await_more("frames_shown_total", 30)

    def test_a_stream_waits_on_a_full_channel_until_there_is_room(self) -> None:
        self.found_city(cars=4)
        self.start_relays()
        first, its_viewer = self.start_pair(1, 5)
        its_viewer.await_more("frames_shown_total", 5)
        sender = self.loopback_car(3, "channel_percent = 5\n" + GENERATED).start()
        until("it hears the first stream", lambda: sender.metric("channel_streams") == 1)
        viewer = self.loopback_car(4, watching(3)).start()

        def said(member: Member, part: str) -> bool:
            return "the radio channel is full" in str(member.api("GET", "status")[part])

        until("both ends say why", lambda: said(sender, "streaming") and said(viewer, "watching"))
        self.assertEqual(sender.metric("channel_full"), 1)
        self.assertEqual(sender.metric("frames_sent_total"), 0)

        first.stop()
        viewer.await_more("frames_shown_total", 10)
        until("neither says so", lambda: not said(sender, "streaming") and not said(viewer, "watching"))

    def test_a_standing_cars_view_gives_way_to_an_urgent_one(self) -> None:
        self.found_city(cars=4)
        self.start_relays()
        first, its_viewer = self.start_pair(1, 5)
        its_viewer.await_more("frames_shown_total", 5)
        sender = self.loopback_car(3, "channel_percent = 5\n" + GENERATED).start()
        until("it hears the first stream", lambda: sender.metric("channel_streams") == 1)
        viewer = self.loopback_car(4, watching(3)).start()
        until("the second waits", lambda: sender.metric("channel_full") == 1)
        self.assertEqual(viewer.call("PUT", "/v1/urgency", '{"urgent":1}')[0], 400)
        viewer.api("PUT", "urgency", urgent=True)

        def gives_way() -> bool:
            its_viewer.api("PUT", "position", latitude=36.85, longitude=-76.29, speed=0)
            standing = first.api("GET", "status")["channel"]["standing"]
            self.assertNotEqual(standing, "yielding", "it kept its place for its whole tenure")
            return bool(standing == "waiting")

        until("the first gives way", gives_way)
        viewer.await_more("frames_shown_total", 10)
