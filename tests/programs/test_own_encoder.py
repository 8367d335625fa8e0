"""The examples with an H.264 encoder and decoder of their own, and the one in C, as real programs."""

import re
import subprocess

from fleet import SIDELINK, FleetTest
from lossy_radio import lossy_radio


class OwnEncoder(FleetTest):
    def stream(self, *mode: str) -> dict[str, int]:
        self.found_city(cars=2)
        receiver = self.loopback_car(2, "[cellular]\nrepair = false")
        self.direct[2] = lossy_radio(self, self.direct[2], lambda packet: packet % 100 == 0)
        sender = self.loopback_car(1, "[cellular]\nrepair = false")
        watch = [str(SIDELINK.with_name("example_h264_receiver")), str(receiver.config), "1", "7"]
        with subprocess.Popen(watch, stdout=subprocess.PIPE, text=True) as watching:
            said = subprocess.check_output(
                [SIDELINK.with_name("example_h264_sender"), sender.config, "6", *mode], text=True
            )
            said += watching.communicate()[0]
        found = re.search(
            r"sent (?P<sent>\d+) frames: (?P<keys>\d+) key frames, and (?P<recoveries>\d+) from.*"
            r"shown (?P<shown>\d+) frames of car 1, and could not decode 0",
            said,
            re.S,
        )
        assert found, said
        return {name: int(count) for name, count in found.groupdict().items()}

    def test_long_term_references_mend_losses_without_key_frames(self) -> None:
        counts = self.stream()
        self.assertGreater(counts["shown"], counts["sent"] / 2, counts)
        self.assertGreater(counts["recoveries"], 2 * counts["keys"], counts)

    def test_a_fixed_chain_is_asked_for_key_frames(self) -> None:
        counts = self.stream("chain")
        self.assertGreater(counts["shown"], counts["sent"] / 4, counts)
        self.assertGreater(counts["keys"], 5, counts)
        self.assertEqual(counts["recoveries"], 0)

    def test_a_c_program_watches_and_reads_the_status(self) -> None:
        self.found_city(cars=2)
        self.loopback_car(1, '[video]\nsource = "road"\nwidth = 320\nheight = 180\nautostart = true').start()
        config = self.loopback_car(2, "").config
        said = subprocess.check_output([SIDELINK.with_name("example_status"), config, "1"], text=True)
        self.assertIn("car 1: watching, a view.", said)
