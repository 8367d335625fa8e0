"""The manual's overlay: a truck's [camera], and the example that draws its view."""

import re
import subprocess
import time

from fleet import SIDELINK, FleetTest, until, watching
from test_players import ROOT

(CAMERA,) = re.findall(r"```toml\n(\[camera\].*?)```", (ROOT / "docs/integration.md").read_text(), re.S)
ROAD = '[video]\nsource = "road"\nwidth = 640\nheight = 360\nautostart = true\n'


class SeeThrough(FleetTest):
    def test_the_view_fills_the_outline_of_the_truck(self) -> None:
        self.found_city(cars=2)
        truck = self.loopback_car(1, ROAD + CAMERA).start()
        self.loopback_car(2, watching(1) + 'raw = "view.y4m"\nwidth = 640\nheight = 360').start()
        words = "view.y4m 36.85 -76.29 360 view.pgm".split()
        times = iter(range(0, 10**6, 120))

        def fix(speed: float = 0) -> object:
            return truck.api("PUT", "position", latitude=36.85 + 20 / 111_320, longitude=-76.29, heading=360,
                             speed=speed, time_ms=next(times))

        for speed in [9] + [0] * 20:  # Its arrival shows the way that it faces.
            fix(speed)
        with subprocess.Popen([SIDELINK.with_name("example_see_through"), *words], cwd=self.folder) as run:
            until("it has drawn", lambda: fix() and run.poll() is not None)
        self.assertEqual(run.returncode, 0)
        row = (self.folder / "view.pgm").read_bytes()[-640 * 200:][:640]
        drawn = [x for x, pixel in enumerate(row) if pixel != 215]
        # Its back is 10 m away and 2.5 m wide, at a focal length of 600 pixels.
        self.assertAlmostEqual(drawn[0], 320 - 75, delta=2)
        self.assertAlmostEqual(drawn[-1], 320 + 75, delta=2)
        self.assertGreater(len(set(row)), 5)

    def test_a_position_that_the_follower_disbelieves_is_in_no_frame(self) -> None:
        self.found_city(cars=2)
        truck = self.loopback_car(1, ROAD + CAMERA).start()
        ours = self.loopback_car(2, watching(1) + 'raw = "view.y4m"\nwidth = 640\nheight = 360').start()
        began = time.time()

        def fixes(late_s: float) -> bool:
            for car, lag in ((ours, 0.0), (truck, late_s)):
                now = time.time() - lag
                car.api("PUT", "position", latitude=36.85 + 9 * (now - began) / 111_320, longitude=-76.29,
                        heading=360, speed=9, time_ms=1000 * now)
            return True

        until("it offers", lambda: fixes(2) and ours.api("GET", "offers"))
        words = "view.y4m 36.85 -76.29 360 view.pgm".split()
        ours_before = ours.metric("frames_untaken_total")
        with subprocess.Popen([SIDELINK.with_name("example_see_through"), *words], cwd=self.folder) as run:
            self.addCleanup(run.kill)
            # The example draws from the first frame that has a position, and drops every frame.
            until("it has had frames", lambda: fixes(2) and (
                run.poll() is not None or ours.metric("frames_untaken_total") > ours_before + 45))
            self.assertIsNone(run.poll())
            until("it has drawn", lambda: fixes(0) and run.poll() is not None)
        self.assertEqual(run.returncode, 0)

    def test_a_calibration_that_makes_no_sense_is_refused(self) -> None:
        self.found_city(cars=2)
        for key, wrong in (("focal", "[900, 900]"), ("centre", "[0.5]"), ("angles", "[nan, 0, 0]"),
                           ("outline", "[1, 1, 0, 0, 2]"), ("position", "[30, 0, 2]")):
            car = self.loopback_car(1, re.sub(f"{key} = .*", f"{key} = {wrong}", CAMERA))
            self.assertIn(key, self.sidelink("car", str(car.config), expect=2))
