"""How sidelink-play dates an RTP output's frames, in virtual time."""

import random
import runpy
import unittest
from collections.abc import Callable

from known_bug import known_bug
from test_players import ROOT

PLAYER = runpy.run_path(str(ROOT / "packaging/sidelink-play"))
FPS = 30


def shown(arrival: Callable[[float], float], seconds: int = 20) -> list[tuple[float, float]]:
    """When each frame that a new player shows was captured, and its age. `arrival` is given the capture."""
    clock, frames = PLAYER["CarClock"](), []
    for number in range(seconds * FPS):
        captured = number / FPS
        came = arrival(captured)
        if came <= clock.deadline(number * 90_000 // FPS, came, ("127.0.0.1", 5004)):
            frames.append((captured, came - captured))
    return frames


class PlayerClock(unittest.TestCase):
    def test_a_player_that_starts_inside_a_backlog_waits_until_it_has_drained(self) -> None:
        for pace in 1.15, 1.5, 3, 1000:
            with self.subTest(pace=pace):
                frames = shown(lambda captured: max(captured + 0.01, 2 + captured / pace))
                self.assertLess(max(age for _, age in frames), 0.05)
                self.assertLess(frames[0][0], 2 / (1 - 1 / pace) + 0.7)

    def test_nor_does_a_pause_in_that_draining_end_its_wait(self) -> None:
        for pause_s in 0.2, 0.4, 2:
            frames = shown(lambda made: max(made + 0.01, 4 + made / 1.5 + pause_s * (made > 6)), 30)
            self.assertLess(max(age for _, age in frames), 0.05, pause_s)

    def test_frames_that_it_waits_out_have_deadlines_of_their_own(self) -> None:
        """GStreamer's parser of H.264 replaces a timestamp that repeats."""
        clock = PLAYER["CarClock"]()
        deadlines = {clock.deadline(3000 * each, 9 + each / FPS, ("127.0.0.1", 5004)) for each in range(9)}
        self.assertEqual(len(deadlines), 9)

    def test_on_a_sound_link_every_frame_is_shown_soon_after_the_start(self) -> None:
        for seed in range(200):
            draw = random.Random(seed)
            slowest = 0.005 + seed % 5 * 0.01

            def arrival(captured: float) -> float:
                # Frames are repaired for a while, and then all are quick.
                delay = slowest if captured < seed / 40 else draw.uniform(0, min(slowest, 0.03))
                return captured + 0.002 + delay

            frames = shown(arrival)
            self.assertLess(frames[0][0], 1.2, f"seed {seed}")
            self.assertEqual(sum(captured >= 1.2 for captured, _ in frames), 20 * FPS - 36, f"seed {seed}")

    def test_known_bug_a_link_that_is_always_slow_passes_for_a_quick_one(self) -> None:
        frames = shown(lambda captured: captured + 2)
        with known_bug():
            self.assertEqual(len(frames), 0)
