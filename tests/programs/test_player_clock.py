"""How sidelink-play dates an RTP output's frames, in virtual time."""

import heapq
import itertools
import math
import random
import runpy
import unittest
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any
from unittest import mock

from test_players import ROOT

PLAYER = runpy.run_path(str(ROOT / "packaging/sidelink-play"))
FPS, LIFE_S = 30, 0.05


@dataclass
class Link:
    """All times are true ones."""

    arrival: Callable[[float], float]  # of what the car sends then
    seconds: int = 20
    lost: Callable[[float], bool] = lambda _: False
    drift: float = 0  # of the player's clock
    age_s: float = 0  # of a frame as it leaves the car
    way_back_s: Callable[[float], float] = lambda _: 0.0005
    car_clock: Callable[[float], tuple[int, float]] = lambda at: (1, 47_715 + at)  # its run; it soon wraps

    def shown(self) -> list[tuple[float, float]]:
        """When each frame that a new player shows was captured, and its age."""
        clock, packet, frames = PLAYER["CarClock"](), PLAYER["TIME_PACKET"], []
        captures = (number / FPS for number in range(self.seconds * FPS))
        events = sorted((self.arrival(at + self.age_s), at, b"") for at in captures if not self.lost(at))
        while events:
            came, captured, answer = heapq.heappop(events)
            own = 1000 + came * (1 + self.drift)
            if answer:
                clock.take_answer(answer, own)
                continue
            stamp = int((self.car_clock(captured + self.age_s)[1] - self.age_s + LIFE_S) * 22_500) * 4
            if own <= clock.deadline(stamp % 2**32, own):
                frames.append((captured, came - captured))
            if (question := clock.question(b"ssrc", own)) and not self.lost(came):
                heard = came + self.way_back_s(came)
                run, reading = self.car_clock(heard)
                ticks = math.ceil(reading * 90_000) % 2**32
                answer = packet.pack(PLAYER["ANSWER"], *packet.unpack(question)[1:4], run, ticks)
                heapq.heappush(events, (self.arrival(heard), heard, answer))
        return frames


def slowed(delay: Callable[[float], float], seconds: int, drift: float = 0, age_s: float = 0) -> Link:
    """It is sound for its first 10 s."""
    draw = random.Random(1)
    return Link(lambda at: at + draw.uniform(0.002, 0.01) + delay(at) * (at >= 10), seconds,
                drift=drift, age_s=age_s)


class PlayerClock(unittest.TestCase):
    def play(self, link: Link, since: float = 0) -> list[float]:
        """No frame may be late. Gives the captures of those that were shown."""
        frames = link.shown()
        self.assertLessEqual(max((age for _, age in frames), default=0), LIFE_S)
        return [captured for captured, _ in frames if captured >= since]

    def test_a_player_that_starts_inside_a_backlog_waits_until_it_has_drained(self) -> None:
        for pace in 1.15, 1.5, 3, 1000:
            captures = self.play(Link(lambda at: max(at + 0.01, 2 + at / pace)))
            self.assertLess(captures[0], 2 / (1 - 1 / pace) + 0.1, pace)

    def test_nor_does_a_pause_in_that_draining_end_its_wait(self) -> None:
        for pause_s in 0.2, 0.4, 2:
            self.assertTrue(self.play(Link(lambda at: max(at + 0.01, 4 + at / 1.5 + pause_s * (at > 6)), 30)))

    def test_nor_does_the_wait_for_a_key_frame_after_a_loss(self) -> None:
        for pace in 1.15, 1.3, 3:
            for gap_s in 0.3, 1, 1.8:
                link = Link(lambda at: max(at + 0.01, 4 + at / pace), 40, lambda at: at % 4 >= 4 - gap_s)
                self.assertTrue(self.play(link))

    def test_nor_does_a_backlog_that_gains_back_a_slow_key_frame(self) -> None:
        for link in (
            Link(lambda at: max(at + 0.01, 4 + at / 1.25, 9.02 * (at >= 6)), 40, lambda at: 5 <= at < 6),
            Link(lambda at: max(at + 0.01, 4 + at / 1.12 + 0.082 * (at >= 5.33)), 60,
                 lambda at: 5 <= at < 5.33),
        ):
            self.assertTrue(self.play(link))

    def test_on_a_sound_link_the_key_frame_after_a_loss_is_shown(self) -> None:
        self.assertEqual(len(self.play(Link(lambda at: at + 0.01, 20, lambda at: 3 <= at < 4), 4)), 16 * FPS)

    def test_behind_a_link_that_delivers_in_batches_it_shows_the_timely_frames(self) -> None:
        for every_s in 0.1024, 0.2048, 0.3072:
            captures = self.play(Link(lambda at: at + 0.005 + -at % every_s), 10)
            self.assertGreaterEqual(len(captures), 10 / every_s, every_s)

    def test_nor_do_batches_hide_a_backlog_that_drains(self) -> None:
        for every_s in 0.1024, 0.2048:
            for pace in 1.15, 1.5, 3:
                link = Link(lambda at: (sent := max(at, 2 + at / pace)) + -sent % every_s, 30)
                self.assertTrue(self.play(link))

    def test_on_a_sound_link_every_frame_is_shown_soon_after_the_start(self) -> None:
        for seed in range(200):
            draw = random.Random(seed)
            slowest = 0.005 + seed % 5 * 0.01

            def arrival(at: float) -> float:
                # Frames are repaired for a while, and then all are quick.
                return at + 0.002 + (slowest if at < seed / 40 else draw.uniform(0, min(slowest, 0.03)))

            self.assertEqual(len(self.play(Link(arrival), 0.2)), 20 * FPS - 6, f"seed {seed}")

    def test_a_delay_that_stands_is_never_forgiven_and_pictures_return_when_it_ends(self) -> None:
        for drift in -PLAYER["DRIFT_MAX"], -50e-6, 0, 50e-6, PLAYER["DRIFT_MAX"]:
            for delay in 0.08, 0.3:
                captures = self.play(slowed(lambda at: delay * (at < 900), 910, drift), 10)
                self.assertEqual((captures[0], len(captures)), (900, 10 * FPS), (drift, delay))

    def test_a_clock_that_drifts_keeps_its_picture_for_hours(self) -> None:
        for drift in -PLAYER["DRIFT_MAX"], PLAYER["DRIFT_MAX"]:
            self.assertEqual(len(self.play(slowed(lambda _: 0, 7210, drift), 10)), 7200 * FPS, drift)

    def test_a_delay_that_keeps_changing_is_not_worn_away(self) -> None:
        self.assertFalse(self.play(slowed(lambda at: 0.1 + 0.05 * (at // 40 % 2), 600), 10))

    def test_pictures_return_after_a_delay_that_drains_as_slowly_as_a_clock_drifts(self) -> None:
        self.assertEqual(len(self.play(slowed(lambda at: max(0.3 - 0.0004 * at, 0), 800), 660)), 140 * FPS)

    def test_a_link_that_is_always_slow_does_not_pass_for_a_quick_one(self) -> None:
        for delay in 0.051, 0.3, 2:
            self.assertFalse(self.play(Link(lambda at: at + delay)))

    def test_a_link_gets_only_the_time_that_the_frame_has_left(self) -> None:
        self.assertEqual(len(self.play(slowed(lambda _: 0.01, 60, age_s=0.025), 10)), 50 * FPS)
        self.assertFalse(self.play(slowed(lambda _: 0.04, 60, age_s=0.025), 10))

    def test_whatever_the_link_does_and_however_the_car_restarts_no_frame_is_late(self) -> None:
        for seed in range(300):
            draw = random.Random(seed)
            delays = [draw.choice([0.001, 0.03, 0.1, 3]) * draw.random() for _ in range(20)] + [0.001] * 20
            restart, jump = draw.uniform(2, 18), draw.choice([-1, 1]) * draw.uniform(5, 20_000)
            link = Link(
                lambda at: at + delays[int(at)] * draw.uniform(0.5, 1), 30,
                lambda at: at < 20 and draw.random() < 0.2, draw.uniform(-1, 1) * PLAYER["DRIFT_MAX"],
                draw.uniform(0, 0.045), lambda at: delays[int(at) ^ 1] * draw.random(),
                lambda at: (at > restart, 30_000 + at + jump * (at > restart)),
            )
            with self.subTest(seed=seed):
                self.assertEqual(len(self.play(link, 21)), 9 * FPS)

    def test_a_lost_view_is_believed_only_of_a_car_that_tells_its_time(self) -> None:
        """Release 0.5.0 gives roads such timestamps too."""
        self.assertLess(PLAYER["CarClock"]().deadline(1, 9), 9)


class LargeScreen(unittest.TestCase):
    """Its clock is the test's, on which each picture takes 30 ms to scale."""

    def setUp(self) -> None:
        self.time, gst = 0.0, PLAYER["Gst"]
        self.enterContext(mock.patch.dict(PLAYER["now"].__globals__, now=lambda: self.time))
        self.screen = PLAYER["Screen"]("video/x-raw,format=BGRx,width=64,height=36 ! fakesink name=panel")
        self.addCleanup(self.screen.pipeline.set_state, gst.State.NULL)
        self.drawn: list[tuple[float, bool]] = []  # with whether it is red

        def scale(*_: object) -> object:
            self.time += 0.03
            return gst.PadProbeReturn.OK

        def draw(_: object, info: Any) -> object:
            self.assertEqual(info.get_buffer().get_size(), 64 * 36 * 4)
            blue, _, red, _ = info.get_buffer().extract_dup(64 * 4 + 32 * 4, 4)
            self.drawn.append((self.time, red > blue + 20))
            return gst.PadProbeReturn.OK

        self.screen.entry.add_probe(gst.PadProbeType.BUFFER, scale)
        panel = self.screen.pipeline.get_by_name("panel")
        panel.get_static_pad("sink").add_probe(gst.PadProbeType.BUFFER, draw)
        self.road = PLAYER["from_i420"](bytes([128]) * 864, 32, 18)
        self.assertTrue(self.screen.show(self.road, 0.05))

    def expect_blank_in_time(self) -> None:
        while len(self.drawn) < 2:
            wait = self.screen.tend()
            self.time += wait
        (road_at, _), (blank_at, red) = self.drawn[:2]
        self.assertTrue(red)
        self.assertLessEqual(blank_at - road_at, 0.2)

    def test_it_blanks_in_time(self) -> None:
        self.expect_blank_in_time()

    def test_a_picture_that_is_scaled_in_vain_does_not_hold_the_blank_up(self) -> None:
        self.time += 0.18
        self.assertFalse(self.screen.show(self.road, self.time + 0.01))
        self.expect_blank_in_time()


class Flashes(unittest.TestCase):
    """Video that the car has passed through, of which one frame in six comes. The clock is the test's."""

    def setUp(self) -> None:
        self.time, gst = 0.0, PLAYER["Gst"]
        readings = itertools.count(step=1e-9)
        self.enterContext(mock.patch.dict(PLAYER["now"].__globals__, now=lambda: self.time + next(readings)))
        self.screen = PLAYER["Screen"]("video/x-raw,format=RGBx,width=64,height=36 ! fakesink name=panel")
        self.addCleanup(self.screen.pipeline.set_state, gst.State.NULL)
        self.lights: list[tuple[float, float]] = []  # with the luminance

        def draw(_: object, info: Any) -> object:
            colour = info.get_buffer().extract_dup(0, 3)
            red, green, blue = (((level / 255 + 0.055) / 1.055) ** 2.4 for level in colour)
            self.lights.append((self.time, 0.2126 * red + 0.7152 * green + 0.0722 * blue))
            return gst.PadProbeReturn.OK

        panel = self.screen.pipeline.get_by_name("panel")
        panel.get_static_pad("sink").add_probe(gst.PadProbeType.BUFFER, draw)

    def show(self, colour: tuple[int, int, int], content: str, undimmed: bool) -> None:
        pixels = b"".join(bytes([level]) * count for level, count in zip(colour, (576, 144, 144)))
        picture = PLAYER["from_i420"](pixels, 32, 18)
        self.assertTrue(self.screen.show(picture, self.time + LIFE_S, PLAYER[content], undimmed))

    def flashes(self, roads: list[tuple[int, int, int]], undimmed: bool = True) -> float:
        """The most in a second. The car's notices come before the player's or after, and some are pale."""
        draw = random.Random(87)
        self.lights.clear()
        self.time += 5
        for number in range(40):
            self.show(roads[number % len(roads)], "ROAD", undimmed)
            self.time += draw.uniform(0.184, 0.19)
            self.screen.tend()
            self.show((220, 124, 138) if number % 2 else (91, 120, 152), "LOST_VIEW", undimmed)
            self.time += 0.012
        changes = [at for (_, was), (at, light) in itertools.pairwise(self.lights) if abs(light - was) >= 0.1]
        return max((sum(at <= other < at + 1 for other in changes) for at in changes), default=0) / 2

    def test_no_road_flashes_though_its_light_changes_fast(self) -> None:
        white, grey, black, red = (235, 128, 128), (140, 128, 128), (16, 128, 128), (81, 90, 240)
        self.assertGreater(self.flashes([grey], undimmed=False), 3)
        for roads in [white], [grey], [black], [red], [grey, white], [white, black]:
            self.assertLessEqual(self.flashes(roads), 3, roads)

    def test_a_steady_view_is_bright_again_after_a_second(self) -> None:
        self.flashes([(235, 128, 128)])
        for _ in range(32):
            self.show((235, 128, 128), "ROAD", True)
            self.time += 1 / FPS
        self.assertGreater(self.lights[-1][1], 0.9)
