"""How sidelink-play dates an RTP output's frames, in virtual time."""

import random
import runpy
import unittest
from collections.abc import Callable

from known_bug import known_bug
from test_players import ROOT

PLAYER = runpy.run_path(str(ROOT / "packaging/sidelink-play"))
FPS = 30


def shown(
    arrival: Callable[[float], float], seconds: int = 20, lost: Callable[[float], bool] = lambda _: False
) -> list[tuple[float, float]]:
    """When each frame that a new player shows was captured, and its age. `arrival` is given the capture."""
    clock, frames = PLAYER["CarClock"](), []
    for number in range(seconds * FPS):
        captured = number / FPS
        came = arrival(captured)
        if not lost(captured) and came <= clock.deadline(number * 90_000 // FPS, came, ("127.0.0.1", 5004)):
            frames.append((captured, came - captured))
    return frames


def delayed(delay: Callable[[float], float], drift: float, seconds: int) -> list[float]:
    """The captures that a player shows whose clock drifts, behind a link that is sound for its first 10 s."""
    draw = random.Random(1)

    def arrival(captured: float) -> float:
        return (captured + draw.uniform(0.002, 0.01) + delay(captured) * (captured >= 10)) * (1 + drift)

    return [captured for captured, _ in shown(arrival, seconds) if captured >= 10]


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

    def test_nor_does_the_wait_for_a_key_frame_after_a_loss(self) -> None:
        for pace in 1.15, 1.3, 3:
            for gap_s in 0.3, 1, 1.8:
                frames = shown(
                    lambda made: max(made + 0.01, 4 + made / pace), 40, lambda made: made % 4 >= 4 - gap_s
                )
                self.assertLess(max(age for _, age in frames), 0.05, (pace, gap_s))

    def test_nor_if_that_key_frame_takes_as_much_longer_as_the_backlog_has_drained(self) -> None:
        def arrival(made: float) -> float:
            return max(made + 0.01, 4 + made / 1.25, 4 + 6 / 1.25 + 0.22 if made >= 6 else 0)

        frames = shown(arrival, 40, lambda made: 5 <= made < 6)
        self.assertLess(max(age for _, age in frames), 0.05)

    def test_on_a_sound_link_the_key_frame_after_a_loss_is_shown(self) -> None:
        frames = shown(lambda made: made + 0.01, 20, lambda made: 3 <= made < 4)
        self.assertEqual(sum(captured >= 4 for captured, _ in frames), 16 * FPS)

    def test_behind_a_link_that_delivers_in_batches_it_shows_the_timely_frames(self) -> None:
        for every_s in 0.1024, 0.2048, 0.3072:
            frames = shown(lambda captured: captured + 0.005 + -captured % every_s)
            self.assertGreaterEqual(sum(captured >= 10 for captured, _ in frames), 10 / every_s, every_s)
            self.assertLess(max(age for _, age in frames), 0.12, every_s)

    def test_nor_do_batches_hide_a_backlog_that_drains(self) -> None:
        for every_s in 0.1024, 0.2048:
            for pace in 1.15, 1.5, 3:
                frames = shown(lambda made: (sent := max(made, 2 + made / pace)) + -sent % every_s, 30)
                self.assertLess(max(age for _, age in frames), 0.12, (every_s, pace))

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

    def test_a_delay_that_stands_is_never_forgiven_and_pictures_return_when_it_ends(self) -> None:
        for drift in -PLAYER["DRIFT_MAX"], -50e-6, 0, 50e-6, PLAYER["DRIFT_MAX"]:
            for delay in 0.08, 0.3:
                captures = delayed(lambda captured: delay * (captured < 900), drift, 910)
                self.assertGreaterEqual(captures[0], 900, (drift, delay))
                self.assertEqual(sum(each >= 902 for each in captures), 8 * FPS, (drift, delay))

    def test_it_says_why_a_delay_that_stands_leaves_no_picture(self) -> None:
        clock, said = PLAYER["CarClock"](), []
        for number in range(30 * FPS):
            clock.deadline(3000 * number, number / FPS + 0.1 * (10 <= number / FPS < 20), ("127.0.0.1", 5004))
            said.append(clock.trouble())
        self.assertIn("keep coming late", said[19 * FPS])
        self.assertEqual(set(said[:14 * FPS] + said[21 * FPS:]), {""})

    def test_a_clock_that_drifts_keeps_its_picture_for_hours(self) -> None:
        for drift in -PLAYER["DRIFT_MAX"], PLAYER["DRIFT_MAX"]:
            self.assertEqual(len(delayed(lambda _: 0, drift, 7210)), 7200 * FPS, drift)

    def test_known_bug_a_backlog_that_gains_back_a_slow_key_frame_seems_calm(self) -> None:
        def arrival(made: float) -> float:
            """The first frame after the gap is 45 ms late, and the next ones gain that back."""
            return max(made + 0.01, 4 + made / 1.12 + (0.082 if made >= 5.33 else 0))

        frames = shown(arrival, 60, lambda made: 5 <= made < 5.33)
        with known_bug():
            self.assertLess(max(age for _, age in frames), 0.05)

    def test_known_bug_a_delay_that_keeps_changing_is_worn_away(self) -> None:
        captures = delayed(lambda captured: 0.1 + 0.05 * (captured // 40 % 2), 0, 600)
        with known_bug():
            self.assertEqual(len(captures), 0)

    def test_known_bug_a_delay_that_drains_as_slowly_as_a_clock_drifts_seems_to_stand(self) -> None:
        captures = delayed(lambda captured: max(0.3 - 0.0004 * captured, 0), 0, 800)
        with known_bug():
            self.assertGreater(len(captures), 0)

    def test_known_bug_a_link_that_is_always_slow_passes_for_a_quick_one(self) -> None:
        frames = shown(lambda captured: captured + 2)
        with known_bug():
            self.assertEqual(len(frames), 0)
