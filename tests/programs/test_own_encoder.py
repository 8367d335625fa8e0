"""The examples with an H.264 encoder and decoder of their own, and the one in C, as real programs."""

import re
import select
import socket
import subprocess
import threading

from fleet import SIDELINK, FleetTest, free_port

VIDEO_BYTES_MIN = 600  # nothing else on the direct link is as long
LOSE_EVERY = 100


class OwnEncoder(FleetTest):
    def lossy_radio(self, to: str) -> str:
        """An address that passes datagrams on, but for one video packet in a hundred."""
        radio = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        radio.bind(("127.0.0.1", free_port()))
        stop = threading.Event()

        def forward() -> None:
            packets = 0
            while not stop.is_set():
                if select.select([radio], [], [], 0.1)[0]:
                    datagram = radio.recv(2000)
                    packets += len(datagram) >= VIDEO_BYTES_MIN
                    if len(datagram) < VIDEO_BYTES_MIN or packets % LOSE_EVERY != 0:
                        radio.sendto(datagram, ("127.0.0.1", int(to.split(":")[1])))

        thread = threading.Thread(target=forward)
        thread.start()
        self.addCleanup(thread.join)
        self.addCleanup(stop.set)
        return f"127.0.0.1:{radio.getsockname()[1]}"

    def stream(self, *mode: str) -> dict[str, int]:
        self.found_city(cars=2)
        receiver = self.loopback_car(2, "[cellular]\nrepair = false")
        self.direct[2] = self.lossy_radio(self.direct[2])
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
