"""Has cameras hold their frames back, and demands that none is shown stale."""

import sys
from pathlib import Path

from . import judge
from .doctoring import SceneTest
from .scenes.lags import Lags

sys.path.append(str(Path(__file__).parents[1] / "programs"))
from known_bug import known_bug  # noqa: E402


class LaggingCameras(SceneTest[Lags]):
    name = "lags"

    def keep_cameras(self, forwarded: bool) -> None:
        self.scene.ages = {camera: ages for camera, ages in self._recorded.ages.items()
                           if camera.forwarded == forwarded}

    def test_no_frame_of_a_camera_that_tells_no_lie_is_stale(self) -> None:
        self.keep_cameras(forwarded=False)
        print(judge.describe(self.judged()))
        self.assertEqual(self.judged().violations, {})

    def test_known_bug_a_server_that_makes_up_reports_hides_a_lag(self) -> None:
        self.keep_cameras(forwarded=True)
        with known_bug():
            self.assertNotIn("frames.stale", self.judged().violations)

    def test_a_stale_frame_is_noticed(self) -> None:
        self.keep_cameras(forwarded=False)
        self.scene.ages[next(iter(self.scene.ages))] = [0.051]
        self.assert_broken("frames.stale")
