"""A computer that is too slow for full frames shows reduced ones, and says why."""

import subprocess

from fleet import FleetTest, until, watching


class SlowComputer(FleetTest):
    def test_it_reduces_the_picture_and_keeps_its_frames_in_time(self) -> None:
        """The slowest speed, on noise, needs many frames' time for a whole picture on any machine."""
        self.found_city(cars=2)
        clip = self.folder / "noise.y4m"
        scene = "testsrc2=s=1920x1080:r=30,noise=alls=8:allf=t"
        shoot = f"ffmpeg -v error -f lavfi -i {scene} -frames:v 8 -pix_fmt yuv420p {clip}"
        subprocess.check_call(shoot.split())
        receiver = self.loopback_car(2, watching(1)).start()
        video = f'source = "{clip}"\nwidth = 1920\nheight = 1080\nspeed = 4\nbitrate_mbps = 20'
        radio = "rate_mbps = 100"  # On a usual one, the channel would reduce these frames first.
        self.loopback_car(1, f"{radio}\n[video]\n{video}\nhorizon = [0.5, 0.5]\nautostart = true").start()

        def reason() -> object:
            return (receiver.api("GET", "status")["watching"][0]["covers"] or {}).get("reason")

        until("the receiver says why the view is reduced", lambda: reason() == "slow computer")
        receiver.await_more("frames_shown_total", 60)

    def test_a_stream_too_thin_for_true_pictures_skips_some_and_a_car_remembers_its_horizon(self) -> None:
        self.found_city(cars=2)
        receiver = self.loopback_car(2, watching(1)).start()
        video = '[video]\nsource = "road"\nbitrate_mbps = 0.25\nautostart = true'
        sender = self.loopback_car(1, video).start()

        def trouble() -> str:
            return str((sender.api("GET", "status")["streaming"] or {}).get("trouble"))

        def band_rows() -> float:
            return sum(rows[1] - rows[0] for file in self.folder.glob("**/horizon")
                       if (rows := [720 * float(word) for word in file.read_text().split()]))

        until("the sender says why it skips", lambda: "bitrate_mbps is too low" in trouble())
        receiver.await_more("frames_shown_total", 30)
        until("the horizon is on the disk", lambda: 0 < band_rows() < 80)
