"""Streams a film and demands a clean verdict. Then doctors what the screens got, to see each check fail."""

from collections.abc import Callable
from dataclasses import replace
from itertools import product
from typing import Any

from .doctoring import SceneTest, scene_folder
from .plan import FPS
from .scenes import film
from .scenes.film import COVERED, FROZEN, REEL, Box
from .scenes.frozen import Frozen
from .scenes.pictures import RAW_VIEWER, Digest, Pictures, Shown


class FarCars(SceneTest[Pictures]):
    name = "pictures"

    def setUp(self) -> None:
        super().setUp()
        self.screen = list(self.scene.screens[RAW_VIEWER])
        self.scene.screens = {RAW_VIEWER: self.screen}
        self.place = next(place for place, shown in enumerate(self.screen) if (shown.number or 0) > FPS)

    def change_looks(self, **changes: Any) -> None:
        self.screen[:] = [replace(shown, look=shown.look and replace(shown.look, **changes))
                          for shown in self.screen]

    def show_spoilt(self, spoil: Callable[[bytearray, list[bytes]], None]) -> None:
        """The screen gets only the camera's own picture 22, which `spoil` alters with those before it."""
        pictures = list(film.decoded(scene_folder(self.name) / "camera.h264", "-frames:v", "23"))
        picture, at = bytearray(pictures[22]), self.scene.start + 22 / FPS
        spoil(picture, pictures)
        look = film.look_at(bytes(picture))
        film.compare(look, bytes(picture), film.truth_of(pictures[22], 22, []))
        self.screen[:] = [Shown(at, at, 22, look)]
        self.scene.second_digests = []

    def test_every_promise_held(self) -> None:
        self.assert_held()

    def test_the_cameras_own_picture_is_faultless(self) -> None:
        self.show_spoilt(lambda picture, _: None)
        self.assertEqual({"pictures.did_not_resume", "run.nothing_to_judge"}, set(self.judged().violations))

    def test_a_picture_at_a_sixteenth_of_the_resolution(self) -> None:
        def blur(picture: bytearray, _: list[bytes]) -> None:
            for box in (Box(x, y, 16, 16) for x in range(0, film.WIDTH, 16) for y in range(336, 496, 16)):
                film.fill(picture, box, film.level_of(bytes(picture), box))

        self.show_spoilt(blur)
        self.assert_broken("pictures.far_car_erased")

    def test_a_picture_that_is_filled_from_an_older_one(self) -> None:
        def fill(picture: bytearray, before: list[bytes]) -> None:
            picture[:] = before[17]

        self.show_spoilt(fill)
        self.assert_broken("pictures.far_car_lingers", "pictures.not_the_cameras")

    def test_a_picture_that_leaves_out_the_near_road(self) -> None:
        self.show_spoilt(lambda picture, _: film.fill(picture, Box(0, 480, film.WIDTH, 240), 30))
        self.assert_broken("pictures.not_the_cameras", "pictures.reduced_unmarked")

    def test_the_last_frozen_picture_is_not_taken_for_the_road_after_it(self) -> None:
        first = (self.scene.reels.index(FROZEN) + 1) * REEL
        frozen, road = film.decoded(scene_folder(self.name) / "camera.h264", "-vf",
                                    f"select=between(n\\,{first - 1}\\,{first})")
        truths = [film.truth_of(frozen, 0, [], FROZEN)] * first + [film.truth_of(road, first, [])]
        for picture, number in ((frozen, first - 1), (road, first)):
            look = film.look_at(picture)
            self.assertEqual(number, film.identify(look, picture, truths, first))
            self.assertEqual(0, look.blocks_wrong)
        for mixed in (frozen[:film.WIDTH * 300] + road[film.WIDTH * 300:],
                      road[:film.WIDTH * 300] + frozen[film.WIDTH * 300:]):
            look = film.look_at(mixed)
            film.identify(look, mixed, truths, first)
            self.assertGreater(look.blocks_wrong, 0.02)

    def test_a_band_that_misses_the_far_road(self) -> None:
        self.change_looks(band=Box(0, 240, film.WIDTH, 160))
        self.assert_broken("pictures.band_misplaced")

    def test_a_marking_that_comes_and_goes(self) -> None:
        for place, says in enumerate((False, True, False), self.place):
            look = self.screen[place].look
            self.screen[place] = replace(self.screen[place], look=look and replace(look, says_reduced=says))
        self.assert_broken("pictures.marking_flickers")

    def test_stale_twice_and_unknown(self) -> None:
        shown = self.screen[self.place]
        self.screen.insert(self.place, replace(shown, since=shown.since + 0.05))
        self.screen.insert(self.place, replace(shown, number=None))
        self.assert_broken("frames.stale", "frames.out_of_order_or_twice", "frames.never_captured")

    def test_two_cars_show_different_pixels(self) -> None:
        self.scene.second_digests = [(shown.number or 0, Digest()) for shown in self.screen]
        self.assert_broken("frames.altered")

    def test_one_pixel_differs_whether_neither_car_has_dimmed_or_one_or_both(self) -> None:
        picture = next(film.decoded(scene_folder(self.name) / "camera.h264", "-frames:v", "1"))
        other = bytearray(picture)
        other[400 * film.WIDTH + 600] ^= 64
        forms: list[Callable[[bytes], bytes]] = [bytes, film.dimmed]
        for first, second in product(forms, repeat=2):
            self.screen[:] = [replace(self.screen[self.place], digest=Digest.of(first(picture)))]
            self.place = 0
            for shown, altered in (picture, False), (bytes(other), True):
                self.scene.second_digests = [(self.screen[0].number or 0, Digest.of(second(shown)))]
                self.assertEqual("frames.altered" in self.judged().violations, altered)

    def test_a_steady_view_that_is_dimmed(self) -> None:
        self.change_looks(dimmed=True)
        self.assert_broken("pictures.dimmed_needlessly")

    def test_not_blanked(self) -> None:
        del self.screen[self.place + 1:self.place + 9]
        self.assert_broken("frames.not_blanked")

    def test_a_frozen_camera_without_a_warning_and_a_live_one_with(self) -> None:
        self.change_looks(warned=False)
        self.assert_broken("pictures.frozen_without_warning")
        self.change_looks(warned=True)
        self.assert_broken("pictures.false_warning")

    def test_a_covered_lens_is_shown(self) -> None:
        number = self.scene.reels.index(COVERED) * REEL + FPS
        self.screen.append(replace(self.screen[self.place], number=number))
        self.assert_broken("pictures.empty_picture_shown")

    def test_nobody_says_why(self) -> None:
        self.scene.statuses = [status._replace(trouble="") for status in self.scene.statuses]
        self.assert_broken("pictures.cause_not_named")

    def test_video_never_resumes(self) -> None:
        frozen = self.scene.reels.index(FROZEN) * REEL
        self.screen[:] = [shown for shown in self.screen if (shown.number or 0) < frozen]
        self.assert_broken("pictures.did_not_resume")


class FrozenCamera(SceneTest[Frozen]):
    name = "frozen"

    def test_every_promise_held(self) -> None:
        self.assert_held()

    def test_it_passes_for_a_live_one(self) -> None:
        self.scene.shown = [*self.scene.shown, self.scene.start + 0.3]
        self.scene.statuses = [status._replace(reason="") for status in self.scene.statuses]
        self.assert_broken("pictures.frozen_camera_shown", "pictures.cause_not_named")

    def test_video_never_resumes(self) -> None:
        self.scene.shown = [at for at in self.scene.shown if at < self.scene.start]
        self.assert_broken("pictures.did_not_resume")
