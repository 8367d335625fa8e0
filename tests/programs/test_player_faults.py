"""sidelink-play behind an RTP output, while packets are lost, it stalls, and others send to it."""

import queue
import signal
import socket
import subprocess
import threading
import time
import unittest
from typing import IO

from fleet import SIDELINK, free_port, until, watching
from scripted_camera import Camera, age_ms, number_of, shoot
from test_cameras import HEIGHT, PICTURE_BYTES, UNMARKED, WIDTH, CameraTest, is_narrow
from test_players import ROOT, is_lost


def has_ipv6() -> bool:
    try:
        with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as probe:
            probe.bind(("::1", 0))
        return True
    except OSError:
        return False


class PlayerFaults(CameraTest):
    def play(self, sdp: str = "ahead.sdp") -> None:
        sink = f"video/x-raw,format=I420,width={WIDTH},height={HEIGHT} ! fdsink"
        command = [str(ROOT / "packaging/sidelink-play"), sdp, sink]
        log = self.enterContext((self.folder / "player.txt").open("w"))
        self.player = subprocess.Popen(command, cwd=self.folder, stdout=subprocess.PIPE, stderr=log)
        self.enterContext(self.player)
        self.addCleanup(self.player.kill)
        self.roads: list[tuple[bytes, float]] = []
        self.blanks = 0

        def watch(window: IO[bytes]) -> None:
            while len(picture := window.read(PICTURE_BYTES)) == PICTURE_BYTES:
                if is_lost(picture):
                    self.blanks += 1
                else:
                    self.roads.append((picture, time.monotonic()))

        threading.Thread(target=watch, args=[self.player.stdout], daemon=True).start()

    def await_roads(self, count: int = 10) -> None:
        wanted = len(self.roads) + count
        until("the road is shown", lambda: len(self.roads) >= wanted)

    def start_by_proxy(self, codec: str, behind_s: float = 0) -> None:
        """The player is behind a forwarder, which loses, alters and holds packets as it is told."""
        proxy = self.proxy = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        proxy.bind(("127.0.0.1", 0))
        port, self.player_port = proxy.getsockname()[1], free_port()
        self.host, self.flipped, self.losing = "127.0.0.1", 0, False
        self.held_s, self.clock_back_s = 0.0, 0
        self.unverified, self.one_way, self.car_address = False, False, ("", 0)
        output = f'rtp = "127.0.0.1:{port}"\nsdp = "ahead.sdp"\ncodec = "{codec}"'
        self.start_rtp(Camera(shoot()), f"reencode = {str(codec == 'vp8').lower()}", output)
        if behind_s:
            self.sender.stop()
            config = self.sender.config
            config.write_text(config.read_text().replace("delay_ms = 0", f"delay_ms = {1000 * behind_s}"))
            self.sender.start()
        described = (self.folder / "ahead.sdp").read_text()
        (self.folder / "far.sdp").write_text(described.replace(f"video {port}", f"video {self.player_port}"))

        link: queue.SimpleQueue[tuple[float, bytearray]] = queue.SimpleQueue()

        def forward() -> None:
            try:
                while True:
                    datagram, source = proxy.recvfrom(2000)
                    if source[1] == self.player_port:
                        if not self.one_way:
                            proxy.sendto(datagram, self.car_address)
                        continue
                    self.car_address, packet = source, bytearray(datagram)
                    clock = slice(4, 8) if packet[0] == 0x80 else slice(24, 28)  # in a frame, or in an answer
                    packet[11] ^= self.flipped
                    stamp = int.from_bytes(packet[clock], "big") - self.clock_back_s * 90_000
                    stamp -= 2 * (self.unverified and packet[0] == 0x80 and stamp % 4 == 0)
                    packet[clock] = (stamp % 2**32).to_bytes(4, "big")
                    if not (self.losing and is_key(packet)):
                        link.put((time.monotonic(), packet))
            except OSError:
                pass

        def deliver() -> None:
            try:
                while True:
                    came, packet = link.get()
                    while time.monotonic() < came + self.held_s:
                        time.sleep(0.002)
                    proxy.sendto(packet, (self.host, self.player_port))
            except OSError:
                pass

        def is_key(packet: bytearray) -> bool:
            if codec == "vp8":
                return packet[12] == 0x10 and packet[13] & 1 == 0
            return packet[12] & 31 == 5 or (packet[12] & 31 == 28 and packet[13] & 0x5F == 0x45)

        threading.Thread(target=forward, daemon=True).start()
        threading.Thread(target=deliver, daemon=True).start()
        self.play("far.sdp")
        self.await_roads()

    def expect_only_blanks(self) -> None:
        blanks = self.blanks
        until("the view is lost", lambda: self.blanks > blanks + 2)
        roads = len(self.roads)
        until("it stays lost", lambda: self.blanks > blanks + 8)
        self.assertEqual(len(self.roads), roads)

    def expect_nothing_built_on_a_lost_packet(self, codec: str) -> None:
        self.start_by_proxy(codec)
        self.losing = True
        self.expect_only_blanks()
        self.losing = False
        self.await_roads()

    def test_vp8_that_lacks_a_packet(self) -> None:
        self.expect_nothing_built_on_a_lost_packet("vp8")

    def test_h264_that_lacks_a_packet(self) -> None:
        self.expect_nothing_built_on_a_lost_packet("h264")

    def test_another_address_of_the_machine_and_another_source(self) -> None:
        self.start_by_proxy("vp8")
        self.host = "127.0.0.2"
        self.expect_only_blanks()
        self.flipped, self.host = 1, "127.0.0.1"
        self.expect_only_blanks()
        self.flipped = 0
        self.await_roads()

    def test_no_backlog_is_played_after_a_stall(self) -> None:
        self.start_by_proxy("vp8")
        self.player.send_signal(signal.SIGSTOP)
        time.sleep(0.9)
        before = len(self.roads)
        self.player.send_signal(signal.SIGCONT)
        self.await_roads(30)
        whole = [each for each in self.roads[before:] if not is_narrow(each[0])]
        ages = [age_ms(number_of(picture[UNMARKED:]), at) for picture, at in whole]
        # The stall may have caught a picture inside the sink.
        self.assertLessEqual(sum(age > 400 for age in ages), 2, ages)

    def test_what_a_link_has_held_up_is_not_played_however_long_it_held_it(self) -> None:
        self.start_by_proxy("vp8")
        self.held_s = 4
        self.expect_only_blanks()
        roads = len(self.roads)
        time.sleep(6)
        self.held_s = 11
        time.sleep(11)
        self.assertEqual(len(self.roads), roads)
        self.held_s = 0
        self.await_roads()

    def test_a_link_is_granted_no_time_of_its_own_and_must_carry_the_question(self) -> None:
        self.start_by_proxy("h264", behind_s=0.02)
        self.held_s = 0.035
        self.expect_only_blanks()
        until("it says why", lambda: "by their deadlines" in (self.folder / "player.txt").read_text())
        self.held_s = 0
        self.await_roads()
        self.one_way = True
        until("it says why", lambda: "does not tell its time" in (self.folder / "player.txt").read_text())
        self.expect_only_blanks()
        self.one_way = False
        self.await_roads()

    def test_it_labels_unverified_video_that_the_car_has_passed_through(self) -> None:
        self.start_by_proxy("h264")
        self.unverified = True
        until("the strip is amber", lambda: self.roads[-1][0][WIDTH * HEIGHT * 5 // 4] == 168)
        self.assertEqual(set(self.roads[-1][0][:12 * WIDTH]), {16, 178})

    def test_it_shows_the_frames_that_the_car_has_disguised(self) -> None:
        output = f'rtp = "127.0.0.1:{free_port()}"\nsdp = "ahead.sdp"\ncodec = "h264"'
        self.start_rtp(Camera(shoot()), "reencode = false\nrequire_reports = false", output)
        self.play()
        self.await_roads()
        self.assertEqual(self.roads[-1][0][WIDTH * HEIGHT * 5 // 4], 168)

    def test_video_resumes_after_the_cars_computer_has_restarted(self) -> None:
        self.start_by_proxy("vp8")
        self.clock_back_s = 100
        self.await_roads(60)

    def test_video_resumes_after_a_quick_restart(self) -> None:
        self.start_by_proxy("vp8")
        self.receiver.stop()
        self.receiver.start()
        self.await_roads(30)

    @unittest.skipUnless(has_ipv6(), "it needs IPv6 on loopback")
    def test_ipv6(self) -> None:
        self.start_rtp(Camera(shoot()), "reencode = true", f'rtp = "[::1]:{free_port()}"\nsdp = "ahead.sdp"')
        self.play()
        self.await_roads()

    def test_a_late_player_gets_h264_from_an_encoder_that_makes_key_frames_only_when_asked(self) -> None:
        output = f'rtp = "127.0.0.1:{free_port()}"\nsdp = "ahead.sdp"\ncodec = "h264"'
        receiver = self.loopback_car(2, watching(1) + output).start()
        config = self.loopback_car(1, "").config
        command = [str(SIDELINK.with_name("example_h264_sender")), str(config), "60", "chain"]
        self.addCleanup(self.enterContext(subprocess.Popen(command, stdout=subprocess.DEVNULL)).kill)
        receiver.await_more("frames_shown_total", 30)
        self.play()
        self.await_roads()
