"""An output that follows whichever car is ahead, as a car's software would drive it."""

import time
from typing import Any

from fleet import GENERATED, FleetTest, until
from raw_pipe import pictures_of


class Ahead(FleetTest):
    def test_an_output_follows_the_nearest_car_and_switches_in_one_call(self) -> None:
        self.found_city(3)
        alone = "[cellular]\nrepair = false\n"
        ours = self.loopback_car(1, alone + '[[outputs]]\nname = "dash"\nwatch = "ahead"\n').start()
        cars = [ours] + [self.loopback_car(number, alone + GENERATED).start() for number in (2, 3)]

        began = time.time()

        def showing(metres_east: list[float], car: int) -> bool:
            for member, metres in zip(cars, metres_east):
                now = time.time()
                fix = {"latitude": 0, "longitude": (metres + 9 * (now - began)) / 111_320, "heading": 90}
                member.api("PUT", "position", time_ms=now * 1000, speed=9, **fix)
            watching: list[Any] = ours.api("GET", "status")["watching"]
            return [(each["car"], each["view_lost"]) for each in watching] == [(car, False)]

        until("it says why", lambda: "no current position" in ours.api("GET", "status")["ahead"]["reason"])
        until("the near car shows", lambda: showing([0, 90, 12], 3))
        self.assertEqual(ours.api("GET", "status")["ahead"]["metres"], 12)
        self.assertEqual(cars[1].metric("frames_sent_total"), 0)
        until("the other shows", lambda: showing([30, 90, 12], 2))
        until("the fixes expire", lambda: not ours.api("GET", "status")["watching"])

        def ages_ms() -> list[int]:
            offers = ours.api("GET", "offers")
            ages = [offer["position"]["age_ms"] for offer in offers if offer["position"]]
            self.assertEqual(len(offers), 2)
            self.assertLessEqual(max(ages, default=0), 2500)
            return ages

        until("the others' expire too, which were given a moment after ours", lambda: not ages_ms())

        self.assertIsNone(ours.api("PUT", "watching/3", output="dash")["ahead"])
        until("the named car shows", lambda: showing([30, 90, 12], 3))
        ours.api("PUT", "watching/ahead", output="dash")
        until("the car ahead shows again", lambda: showing([30, 90, 12], 2))
        self.assertEqual(ours.api("DELETE", "watching/ahead")["watching"], [])

    def test_having_no_car_ahead_does_not_look_like_a_failure_and_a_hung_source_does(self) -> None:
        self.found_city(2)
        output = '[[outputs]]\nname = "dash"\nwatch = "ahead"\nraw = "dash.y4m"\nwidth = 320\nheight = 180\n'
        ours = self.loopback_car(1, "[cellular]\nrepair = false\n" + output).start()
        pictures = pictures_of(self.folder / "dash.y4m")

        def red_at(speed: float) -> bool:
            fix = {"latitude": 0, "longitude": 0, "heading": 90, "speed": speed}
            ours.api("PUT", "position", time_ms=time.time() * 1000, **fix)
            return next(pictures)[-1] > 140

        red_at(speed=9)  # which shows the way that it faces
        until("the picture is grey", lambda: not red_at(speed=0))
        self.assertIn("no car ahead", ours.api("GET", "status")["ahead"]["reason"])
        until("the picture is red", lambda: red_at(speed=20))
        self.assertIn("do not agree with its speed", ours.api("GET", "status")["ahead"]["reason"])

    def test_a_standing_car_has_a_position_only_while_its_fixes_times_go_on(self) -> None:
        self.found_city(2)
        output = '[[outputs]]\nname = "dash"\nwatch = "ahead"\n'
        ours = self.loopback_car(1, "[cellular]\nrepair = false\n" + output).start()

        def reason(time_ms: float) -> Any:
            fix = {"latitude": 0, "longitude": 0, "heading": 90, "speed": 0, "time_ms": time_ms}
            return ours.api("PUT", "position", **fix)["ahead"]["reason"]

        until("it says so", lambda: "may have hung" in reason(5000))
        until("it has a position", lambda: "direction is not known" in reason(time.time() * 1000))
        bad = '{"latitude":0,"longitude":0,"time_ms":-1}'
        self.assertIn("time_ms must be", ours.call("PUT", "/v1/position", bad)[1])

    def test_the_leader_is_kept_at_a_red_light_where_fixes_lose_their_course(self) -> None:
        self.found_city(3)
        alone = "[cellular]\nrepair = false\n"
        outputs = '[[outputs]]\nname = "dash"\nwatch = "ahead"\n'
        cars = [self.loopback_car(n, alone + (outputs if n == 2 else GENERATED)).start() for n in (1, 2, 3)]
        began = time.monotonic()

        def ahead(stopped_at: float | None, heading: float | None) -> Any:
            for member, start in zip(cars, (12, 0, -12)):
                south = start + 9 * ((stopped_at or time.monotonic()) - began)
                # Fixes wander by a millimetre, since exact repeats with no time expire as a hung source's do.
                south += time.monotonic() % 1 / 1000
                fix = {"latitude": -south / 111_320, "longitude": 0, "heading": heading, "accuracy": 1}
                member.api("PUT", "position", speed=0 if stopped_at else 9, **fix)
            return cars[1].api("GET", "status")["ahead"]["car"]

        self.assertEqual(until("a car is ahead", lambda: ahead(None, 180)), 1)
        stopped_at = time.monotonic()
        for heading in (0, None):
            for _ in range(10):
                self.assertEqual(ahead(stopped_at, heading), 1)
                time.sleep(0.1)
