"""Blind corners on real cars: what is chosen, what is drawn, and what is refused."""

import json
import math
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from fleet import GENERATED, FleetTest, Member, until, watching
from raw_pipe import pictures_of

ALONE = "[cellular]\nrepair = false\n"
WIDTH, HEIGHT = 320, 180
AMBER_U, NOTICE_U = 44, 120
ROAD = f'[video]\nsource = "road"\nautostart = true\nwidth = {WIDTH}\nheight = {HEIGHT}\n'
CORNER = '[[outputs]]\nname = "dash"\nwatch = "corner"\n'
RAW = f'raw = "dash.y4m"\nwidth = {WIDTH}\nheight = {HEIGHT}\n'


def point(east: float, north: float) -> list[float]:
    """We come from the south, to a corner at (0, 0)."""
    return [48 + north / 111320, 11 + east / 111320 / math.cos(math.radians(48))]


def stand(car: Member, east: float, north: float, heading: float, speed: float = 0, **more: Any) -> Any:
    latitude, longitude = point(east, north)
    fix = {"latitude": latitude, "longitude": longitude, "heading": heading, "speed": speed, "accuracy": 0.5}
    return car.api("PUT", "position", time_ms=time.time() * 1000, **fix, **more)


def roadside(east: float, north: float, heading: float, approach: tuple[float, float] | None = None) -> str:
    latitude, longitude = point(east, north)
    table = f"[roadside]\nlatitude = {latitude}\nlongitude = {longitude}\nheading = {heading}\n"
    return table + (f"approach = {[*point(*approach), 0]}\n" if approach else "")


def has_banner(picture: bytes) -> bool:
    return picture[WIDTH * HEIGHT + 1] > 170 and picture[WIDTH * HEIGHT * 5 // 4 + 1] > 140


class Corners(FleetTest):
    def until_corner(self, what: str, place: Callable[[], Any], holds: Callable[[Any], object]) -> Any:
        return until(what, lambda: holds(corner := place()["corner"]) and corner)

    def test_a_roadside_camera_is_shown_with_its_label_and_gives_way_to_a_better_one(self) -> None:
        self.found_city(3)
        self.loopback_car(2, ALONE + ROAD + roadside(-35, 2, 90, approach=(0, -8))).start()
        ours = self.loopback_car(1, ALONE + CORNER + RAW).start()
        banners: list[bool] = []
        pictures = pictures_of(self.folder / "dash.y4m")
        threading.Thread(target=lambda: banners.extend(map(has_banner, pictures)), daemon=True).start()

        def wait() -> Any:
            return stand(ours, 0, -15, 0)

        stand(ours, 0, -15, 0, speed=9)  # which shows the way that it faces
        corner = self.until_corner("it is chosen", wait, lambda now: now["car"] == 2)
        self.assertEqual(corner["camera"], {"roadside": True, "metres_right": -35, "degrees_right": 90})
        self.assertAlmostEqual(corner["metres"], 17, delta=3)
        self.assertTrue(ours.api("GET", "offers")[0]["roadside"])
        self.until_corner("it is shown", wait, lambda _: sum(banners) > 10)

        better = self.loopback_car(3, ALONE + ROAD + roadside(3, 2, 270))
        starting = threading.Thread(target=better.start)
        starting.start()
        self.until_corner("the better one is chosen", wait, lambda now: now["car"] == 3)
        starting.join()
        shown = sum(banners)
        self.until_corner("that is shown", wait, lambda _: sum(banners) > shown + 10)
        self.assertEqual([each["car"] for each in wait()["watching"]], [3])
        since_first = ours.log.read_text().partition("the camera at the corner is 2")[2]
        self.assertNotIn("no view round the corner", since_first)

    def test_a_roadside_camera_that_is_watched_by_its_number_warns_from_its_first_picture(self) -> None:
        self.found_city(2)
        self.loopback_car(1, ALONE + watching(2) + RAW).start()
        seen: list[bytes] = []
        roads = (each for each in pictures_of(self.folder / "dash.y4m") if each[WIDTH * HEIGHT] != NOTICE_U)
        threading.Thread(target=seen.extend, args=[roads], daemon=True).start()
        self.loopback_car(2, ALONE + ROAD + roadside(-35, 2, 90)).start()
        until("it is shown", lambda: len(seen) > 10)
        self.assertEqual({picture[WIDTH * HEIGHT + 1] for picture in seen[:10]}, {AMBER_U})

    def test_a_car_across_our_way_is_shown_only_once_it_is_known_to_be_on_no_bridge(self) -> None:
        self.found_city(2)
        other = self.loopback_car(2, ALONE + GENERATED).start()
        ours = self.loopback_car(1, ALONE + CORNER).start()

        def both_at(own: float | None, its: float | None) -> Callable[[], Any]:
            return lambda: stand(other, 10, 0, 270, altitude=its) and stand(ours, 0, -15, 0, altitude=own)

        stand(other, 10, 0, 270, speed=9)
        stand(ours, 0, -15, 0, speed=9)
        self.until_corner("it says so", both_at(None, None), lambda now: "a bridge" in (now["reason"] or ""))
        self.until_corner("it is above us", both_at(20, 27), lambda now: "over or" in (now["reason"] or ""))
        both_at(None, None)()
        ours.api("PUT", "intent", route=[point(0, -200), point(0, 0), point(-200, 0)])
        self.until_corner("our route takes its street", both_at(None, None), lambda now: now["car"] == 2)
        ours.api("DELETE", "intent")
        self.until_corner("it is above us again", both_at(20, 27), lambda now: now["car"] is None)
        both_at(None, None)()
        self.until_corner("it is level with us", both_at(20, 20), lambda now: now["car"] == 2)
        self.assertIsNone(ours.api("DELETE", "watching/corner")["corner"])

    def test_a_camera_with_an_approach_is_shown_only_to_the_drivers_on_it(self) -> None:
        self.found_city(2)
        self.loopback_car(2, ALONE + GENERATED + roadside(40, 30, 90, approach=(0, -10))).start()
        ours = self.loopback_car(1, ALONE + CORNER).start()
        stand(ours, 0, -15, 0, speed=9)
        self.until_corner("it is chosen", lambda: stand(ours, 0, -15, 0), lambda now: now["car"] == 2)
        ours.stop()
        ours.start()
        stand(ours, 50, 15, 0, speed=9)
        self.until_corner("it is not", lambda: stand(ours, 50, 15, 0),
                          lambda now: "nothing shows" in (now["reason"] or ""))

    def test_on_a_full_channel_a_corner_goes_before_a_standing_cars_view(self) -> None:
        self.found_city(4)
        full = "channel_percent = 5\n"
        first = self.loopback_car(1, full + ALONE + GENERATED).start()
        its_viewer = self.loopback_car(2, full + ALONE + watching(1)).start()
        its_viewer.await_more("frames_shown_total", 5)
        camera = self.loopback_car(3, full + ALONE + GENERATED + roadside(-15, 2, 90)).start()
        until("it hears the first stream", lambda: camera.metric("channel_streams") == 1)
        ours = self.loopback_car(4, ALONE + CORNER).start()
        stand(ours, 0, -15, 0, speed=9)

        def gives_way() -> bool:
            stand(ours, 0, -15, 0)
            stand(its_viewer, 0, -90, 0)
            standing = first.api("GET", "status")["channel"]["standing"]
            self.assertNotEqual(standing, "yielding", "it kept its place for its whole tenure")
            return bool(standing == "waiting")

        until("the first gives way", gives_way)
        until("the corner is shown", lambda: gives_way() and ours.metric("frames_shown_total") > 10)

    def test_what_makes_no_sense_is_refused_with_its_cause(self) -> None:
        self.found_city(2)
        ours = self.loopback_car(1, ALONE).start()
        stand(ours, 0, 0, 0)
        cases: list[tuple[str, dict[str, Any], str]] = [
            ("intent", {"turn": "back"}, "turn must be"),
            ("intent", {"metres": 30}, "metres needs a turn"),
            ("intent", {"turn": "left", "metres": 30}, "a position and a heading"),
            ("intent", {"route": [point(0, 0)]}, "from 2 to 100 points"),
            ("intent", {"route": [point(0, 0)] * 2}, "in one place"),
            ("intent", {"route": [point(0, 0), [91, 0]]}, "point 2 of the route: latitude"),
            ("intent", {"route": [[11, 48], [11.001, 48]]}, "latitude, then longitude"),
            ("position", {"latitude": 48, "longitude": 11, "altitude": 9000}, "altitude must be"),
        ]
        for path, body, cause in cases:
            code, text = ours.call("PUT", f"/v1/{path}", json.dumps(body))
            self.assertEqual(code, 400, body)
            self.assertIn(cause, text)

        camera = self.loopback_car(2, ALONE + roadside(0, 0, 400))
        self.assertIn("heading must be from 0 to 360", self.sidelink("car", str(camera.config), expect=2))
        camera = self.loopback_car(2, ALONE + roadside(0, 0, 40, approach=(0, -300)))
        self.assertIn("within 120 m of the camera", self.sidelink("car", str(camera.config), expect=2))
        camera = self.loopback_car(2, ALONE + roadside(0, 0, 40)).start()
        _, text = camera.call("PUT", "/v1/position", '{"latitude":1,"longitude":1}')
        self.assertIn("roadside camera", text)

    def test_labels_are_drawn_in_the_drivers_language(self) -> None:
        self.found_city(1)
        (self.folder / "bad.toml").write_text('view_lost = "KEIN BÜLD"')
        car = self.loopback_car(1, ALONE, 'labels = "bad.toml"')
        self.assertIn("bad.toml:1: view_lost", self.sidelink("car", str(car.config), expect=2))
        notices = set()
        for keys in "", f'labels = "{Path(__file__).parents[2]}/examples/config/labels-de.toml"':
            car = self.loopback_car(1, ALONE + CORNER + RAW, keys).start()
            notices.add(next(pictures_of(self.folder / "dash.y4m")))
            car.stop()
        self.assertEqual(len(notices), 2)

    def test_a_camera_is_enrolled_with_its_place(self) -> None:
        self.found_city(1)
        enrol = ["enrol", "camera", "9", "--radio", "lo", "--heading", "90"]
        self.assertIn("needs --at", self.sidelink(*enrol, expect=2))
        self.assertIn("latitude must be", self.sidelink(*enrol, "--at", "95,11", expect=2))
        self.assertFalse((self.folder / "car-9.key").exists())
        self.sidelink(*enrol, "--at", "-33.9,-70.6", "--altitude", "520", "--approach", "-33.9001,-70.6,0")
        self.assertIn(
            "[roadside]\nlatitude = -33.9\nlongitude = -70.6\nheading = 90\naltitude = 520\n"
            "approach = [-33.9001, -70.6, 0]\n",
            (self.folder / "camera-9.toml").read_text(),
        )
