"""What the engineer in the car relies on: the local API, video in and out, and the library."""

import os
import signal
import socket
import subprocess
import threading

from fleet import GENERATED, SIDELINK, FleetTest, free_port, until, watching
from raw_pipe import pictures_of

# Small, so that a busy test machine can still encode and decode in time.
ROAD = '[video]\nsource = "road"\nwidth = 320\nheight = 180\nbitrate_mbps = 0.5\nautostart = true\n'
OUTPUT = '[[outputs]]\nname = "ahead"\n'


class Car(FleetTest):
    def test_cars_find_pick_and_are_refused(self) -> None:
        self.found_city(cars=5)
        cars = [
            self.loopback_car(number, '[video]\nsource = "generated"\n' + OUTPUT).start()
            for number in range(1, 6)
        ]
        self.assertEqual(cars[1].api("GET", "offers"), [])
        cars[0].api("PUT", "position", latitude=36.85, longitude=-76.29, heading=90, speed=9)
        cars[0].api("PUT", "streaming")
        (offer,) = until("car 1 is listed", lambda: cars[1].api("GET", "offers"))
        self.assertEqual(offer["car"], 1)
        for key, value in {"latitude": 36.85, "longitude": -76.29, "heading": 90}.items():
            self.assertAlmostEqual(offer["position"][key], value, places=1)

        for car in cars[1:4]:
            car.api("PUT", "watching/1")
            car.await_more("frames_shown_total", 5)
        cars[4].api("PUT", "watching/1", output="ahead")
        reason = until("the fourth is refused", lambda: cars[4].api("GET", "status")["watching"][0]["reason"])
        self.assertEqual(reason, "car 1 already has 3 receivers")
        self.assertEqual(cars[4].metric("frames_shown_total"), 0)
        cars[3].api("DELETE", "watching/1")
        cars[4].await_more("frames_shown_total", 5)

        cars[1].api("PUT", "streaming")
        cars[3].api("PUT", "watching/2")
        for car in (cars[3], cars[1]):
            car.await_more("frames_shown_total", 5)
        cars[0].api("DELETE", "streaming")
        until("the view is lost", lambda: cars[1].api("GET", "status")["watching"][0]["view_lost"])

    def test_a_site_or_a_position_picks_the_relay(self) -> None:
        self.found_city(cars=2)
        self.start_relays()
        sender = self.loopback_car(1, GENERATED).start()
        self.loopback_car(2, OUTPUT + "watch = 1").start()
        sender.api("PUT", "site", site=2)
        until("it uses site 2", lambda: sender.api("GET", "status")["relay"] == 2)
        self.assertEqual(sender.api("PUT", "position", latitude=0, longitude=0, heading=0)["site"], 2)
        sender.api("DELETE", "site")
        until("it uses the nearest site", lambda: sender.api("GET", "status")["relay"] == 0)

    def test_a_fix_that_is_not_believed_picks_no_site(self) -> None:
        self.found_city(cars=1)
        car = self.loopback_car(1, OUTPUT).start()
        sites = [car.api("PUT", "position", latitude=0, longitude=longitude, speed=0, time_ms=100 * n)["site"]
                 for n, longitude in enumerate([0, 0, 0, 0, 20])]
        self.assertEqual(sites, [0] * 5)

    def test_a_fix_grows_older_while_it_waits_to_be_read(self) -> None:
        self.found_city(cars=1)
        car = self.loopback_car(1, OUTPUT).start()
        car.send(signal.SIGSTOP)
        threading.Timer(1, car.send, [signal.SIGCONT]).start()
        _, answer = car.call("PUT", "/v1/position", '{"latitude": 0, "longitude": 0, "age_ms": 59900}')
        self.assertIn("ms old", answer)

    def test_bad_requests_are_refused_with_reasons(self) -> None:
        self.found_city(cars=1)
        car = self.loopback_car(1, OUTPUT).start()
        for path, body, code, reason in [
            ("site", '{"site": 9}', 400, "no site 9"),
            ("site", '{"site": -1}', 400, "site must be"),
            ("site", '{"sight": 1}', 400, "unknown key"),
            ("site", "[" * 4000, 400, "JSON object"),
            ("site", " " * 5000, 413, "over 4096 bytes"),
            ("position", '{"latitude": 91, "longitude": 0, "heading": 0}', 400, "latitude must be"),
            ("position", '{"latitude": 0, "longitude": "0"}', 400, "longitude must be"),
            ("channel", '{"busy": 1.5}', 400, "from 0 to 1"),
            ("cell", '{"cell": 1234}', 400, "cell must be"),
            ("cell", '{"cell": "%s"}' % ("1" * 65), 400, "at most 64 bytes"),
            ("streaming", "", 409, "no source"),
            ("watching/1", "", 409, "itself"),
            ("watching/4294967296", "", 400, "not a car's number"),
            ("watching/2", '{"output": "behind"}', 409, "no output"),
            ("nothing", "", 404, "there is no PUT"),
        ]:
            answer = car.call("PUT", "/v1/" + path, body)
            self.assertEqual(answer[0], code, (path, answer))
            self.assertIn(reason, answer[1])
        self.assertEqual(car.call("GET", "/v1/status", header="Host: elsewhere.example")[0], 403)
        self.assertEqual(car.call("PUT", "/v1/site", "{}", "Transfer-Encoding: chunked")[0], 411)
        self.assertEqual(car.stop(), 0)

    def test_the_pipe_shows_the_road_and_then_that_the_view_is_lost(self) -> None:
        self.found_city(cars=2)
        receiver = self.loopback_car(
            2, OUTPUT + 'watch = 1\nraw = "view.y4m"\nwidth = 640\nheight = 360'
        ).start()
        with (self.folder / "view.y4m").open("rb", buffering=0) as pipe:
            self.assertTrue(pipe.readline().startswith(b"YUV4MPEG2 W640 H360 "))
        pictures = pictures_of(self.folder / "view.y4m")
        lost = next(pictures)
        self.assertEqual(len(lost), 640 * 360 * 3 // 2)
        sender = self.loopback_car(1, ROAD).start()
        self.assertGreater(len({next(pictures) for _ in range(60)}), 20)
        sender.stop()
        until("the view is lost", lambda: next(pictures) == lost)
        self.assertNotIn("stalled inside", receiver.log.read_text())
        self.assertEqual(receiver.stop(), 0)

    def test_an_output_for_another_codec_says_what_it_needs(self) -> None:
        self.found_city(cars=2)
        self.loopback_car(1, ROAD).start()
        output = f'watch = 1\nrtp = "127.0.0.1:{free_port()}"\ncodec = "h264"'
        receiver = self.loopback_car(2, OUTPUT + output).start()
        reason = until("it is refused", lambda: receiver.api("GET", "status")["watching"][0]["reason"])
        self.assertRegex(reason, 'car 1 sends the built-in encoder.s video, .* codec = "vp8"')

    def test_a_port_in_use_is_an_error_and_not_a_silent_share(self) -> None:
        self.found_city(cars=1)
        car = self.loopback_car(1, "")
        with socket.create_server(("127.0.0.1", int(car.http.split(":")[1]))):
            self.assertIn("cannot serve HTTP", self.sidelink("car", str(car.config), expect=2))

    def test_the_examples_stream_to_each_other(self) -> None:
        self.stream_from_example("example_sender")

    def test_the_example_that_sends_rows_streams_too(self) -> None:
        self.stream_from_example("example_row_sender")

    def test_an_examples_own_pictures_are_not_taken_for_a_frozen_cameras(self) -> None:
        self.found_city(cars=2)
        self.loopback_car(2, watching(1)).start()
        config = self.loopback_car(1, "").config
        for name in "example_sender", "example_row_sender":
            said = subprocess.check_output([SIDELINK.with_name(name), config, "7"], text=True)
            self.assertNotIn("frozen", said)

    def stream_from_example(self, name: str) -> None:
        self.found_city(cars=2)
        configs = [os.fspath(self.loopback_car(number, "").config) for number in (1, 2)]
        with subprocess.Popen([SIDELINK.with_name(name), configs[0], "4"]) as sender:
            said = subprocess.check_output(
                [SIDELINK.with_name("example_receiver"), configs[1], "6"], text=True
            )
        self.assertEqual(sender.returncode, 0)
        self.assertRegex(said, r"view lost\nshown [1-9]\d* frames of car 1")
