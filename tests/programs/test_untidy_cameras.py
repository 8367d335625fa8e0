"""Ordinary cameras that bend the rules of RTSP and RTP, and cameras that send RTCP sender reports."""

import socket
import statistics
import struct
import time
from collections.abc import Callable

from fleet import until
from scripted_camera import Camera, RtspCamera, shoot
from test_cameras import CameraTest, Screen


class Untidy(RtspCamera):
    def __init__(self, change: Callable[[bytes], bytes], tcp: bool = True) -> None:
        super().__init__(shoot(), tcp=tcp)
        self.change = change

    def send(self, client: socket.socket, data: bytes) -> None:
        client.sendall(self.change(data))


class Rtsp(CameraTest):
    def start_rtsp(self, camera: RtspCamera, user: str = "") -> Screen:
        self.addCleanup(camera.close)
        self.start_cars(f'source = "rtsp://{user}127.0.0.1:{camera.port}/main"')
        screen = self.open_screen()
        screen.await_more(5)
        return screen

    def test_rubbish_between_packets_ends_no_session_and_reports_are_sent(self) -> None:
        camera = Untidy(lambda data: data + b"\xa0$$RT\r\n$\xff\x00\x09junk" * data.startswith(b"$"))
        self.start_rtsp(camera).await_more(15)
        until("a receiver report has come", lambda: b"\x81\xc9" in [each[:2] for each in camera.rtcp_heard])
        self.assertEqual(camera.methods.count("PLAY"), 1)
        self.assertNotIn("missing", self.sender.log.read_text())

    def test_a_camera_that_agrees_to_tcp_and_names_udp_is_asked_again(self) -> None:
        agreement = b"200 OK\r\nTransport: RTP/AVP/UDP;unicast;client_port=5006-5007"
        camera = Untidy(lambda data: data.replace(b"461 Unsupported Transport", agreement), tcp=False)
        self.start_rtsp(camera)
        self.assertEqual(camera.methods[2:6], ["SETUP", "TEARDOWN", "SETUP", "PLAY"])

    def udp_camera_that_sends_from(self, host: str, named: bool) -> RtspCamera:
        source = f"unicast;source={host};".encode() if named else b"unicast;"
        camera = Untidy(lambda data: data.replace(b"unicast;", source), tcp=False)
        camera.udp.bind((host, 0))
        return camera

    def test_udp_from_an_address_that_is_not_the_cameras_is_not_shown(self) -> None:
        camera = self.udp_camera_that_sends_from("127.0.0.2", named=False)
        self.addCleanup(camera.close)
        self.start_cars(f'source = "rtsp://127.0.0.1:{camera.port}/main"')
        screen = self.open_screen()
        self.expect_trouble("RTP comes only from 127.0.0.2")
        self.assertEqual(screen.seen, [])

    def test_a_camera_may_name_another_address_for_its_udp(self) -> None:
        self.start_rtsp(self.udp_camera_that_sends_from("127.0.0.2", named=True))

    def test_a_camera_that_lists_get_parameter_is_sent_options_too(self) -> None:
        camera = Untidy(lambda data: data.replace(b"Public: OPTIONS", b"Public: GET_PARAMETER, OPTIONS"))
        self.start_rtsp(camera)
        until("both have come", lambda: {"GET_PARAMETER", "OPTIONS"} <= set(camera.methods[4:]))

    def test_a_refused_password_is_not_tried_again_at_once(self) -> None:
        camera = RtspCamera(shoot(), password="old")
        self.start_rtsp(camera, "car:old@")
        camera.password = "new"
        camera.hang_up()
        self.expect_trouble("is not asked again")
        asked = len(camera.methods)
        time.sleep(1.5)
        self.assertEqual(len(camera.methods), asked)

    def test_a_refused_password_is_not_tried_again_at_each_request_to_stream(self) -> None:
        camera = RtspCamera(shoot(), password="new")
        self.addCleanup(camera.close)
        source = f'source = "rtsp://car:old@127.0.0.1:{camera.port}/main"'
        sender = self.loopback_car(1, f"[video]\ncapture_delay_ms = 0\n{source}").start()
        until("it is refused", lambda: "password" in sender.call("PUT", "/v1/streaming")[1])
        asked = len(camera.methods)
        for _ in range(3):
            self.assertIn("is not asked again", sender.call("PUT", "/v1/streaming")[1])
        self.assertEqual(len(camera.methods), asked)

    def test_a_refused_password_does_not_end_the_car(self) -> None:
        camera = RtspCamera(shoot(), password="new")
        self.addCleanup(camera.close)
        source = f'source = "rtsp://car:old@127.0.0.1:{camera.port}/main"'
        self.start_cars(source)
        self.expect_trouble("refused the user or password")

    def test_vlc_is_refused_by_name(self) -> None:
        camera = Untidy(lambda data: data.replace(b"m=audio 0 RTP/AVP 8", b"a=tool:vlc 3.0.20.0"))
        self.addCleanup(camera.close)
        self.start_cars(f'source = "rtsp://127.0.0.1:{camera.port}/main"')
        self.expect_trouble("from VLC")
        self.assertNotIn("PLAY", camera.methods)

    def test_a_camera_may_close_its_connection_after_each_refusal(self) -> None:
        class Curt(RtspCamera):
            def send(self, client: socket.socket, data: bytes) -> None:
                client.sendall(data)
                if data.startswith(b"RTSP/1.0 4"):
                    client.shutdown(socket.SHUT_RDWR)

        camera = Curt(shoot(), tcp=False, password="a")
        self.start_rtsp(camera, "car:a@")
        self.assertEqual(camera.methods.count("PLAY"), 1)
        self.assertNotIn("cannot read pictures", self.sender.log.read_text())

    def test_reports_over_tcp_tell_a_slip_from_a_lag(self) -> None:
        camera = RtspCamera(shoot())
        expect_slip_shown_and_lag_withheld(self, camera, self.start_rtsp(camera))


class Rtp(CameraTest):
    def test_reports_to_the_next_port_tell_a_slip_from_a_lag(self) -> None:
        camera = Camera(shoot())
        camera.report_to = lambda report: camera.udp.sendto(report, ("127.0.0.1", self.port + 1))
        self.start_rtp(camera, "reencode = true")
        expect_slip_shown_and_lag_withheld(self, camera, self.open_screen())

    def test_a_second_camera_of_another_codec_is_ignored_while_the_first_sends(self) -> None:
        small_slices = "-c:v libx264 -x264-params aud=1:scenecut=0:slice-max-size=1000 -f h264"
        first = self.start_rtp(Camera(shoot(options=small_slices)))
        screen, second = self.open_screen(), Camera(shoot(options="-c:v libx265 -f hevc"))
        self.addCleanup(second.close)
        screen.await_more(5)
        second.report_to = len
        second.output = lambda packet: first.output(packet[:11] + b"\2" + packet[12:])
        screen.await_more(60)
        self.assertNotIn("H.265", self.sender.log.read_text())

    def test_a_second_camera_with_the_same_ssrc_is_ignored_too(self) -> None:
        first, rtcp = Camera(shoot()), self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        first.report_to = lambda report: rtcp.sendto(report, ("127.0.0.1", self.port))
        self.start_rtp(first)
        screen = self.open_screen()
        screen.await_more(20)
        second = Camera(shoot(frozen=True))
        self.addCleanup(second.close)
        second.ticks_added, second.behind_s = 1 << 30, 0.015  # so each of its reports follows the first's

        def send_ahead(packet: bytes) -> None:
            """With numbers behind the first's, its packets would pass for old ones."""
            ahead = struct.pack("!H", (int.from_bytes(packet[2:4], "big") + 1000) % 65536)
            sent = packet if packet[1] == 200 else packet[:2] + ahead + packet[4:]
            second.udp.sendto(sent, ("127.0.0.1", self.port))

        send_ahead(second.sender_report())
        second.output = send_ahead
        until("it has begun", lambda: len(second.last_packets) > 5)
        self.assertLess(statistics.median(screen.ages_ms(60)), 50)
        self.assertNotIn("report", self.sender.api("GET", "status")["streaming"]["trouble"] or "")
        self.assertNotIn("missing", self.sender.log.read_text())

    def test_another_address_does_not_take_the_place_of_a_silent_camera(self) -> None:
        first = self.start_rtp(Camera(shoot()))
        self.open_screen().await_more(10)
        first.close()
        until("the view is lost", lambda: self.receiver.api("GET", "status")["watching"][0]["view_lost"])
        stranger = Camera(shoot())
        self.expect_trouble("no RTP is arriving")
        shown = self.receiver.metric("frames_shown_total")
        self.addCleanup(stranger.close)
        stranger.udp.bind(("127.0.0.2", 0))
        stranger.send_to(self.port)
        until("it has sent for a while", lambda: len(stranger.last_packets) > 150)
        self.assertEqual(self.receiver.metric("frames_shown_total"), shown)
        self.expect_trouble("RTP from 127.0.0.2 is ignored, since 127.0.0.1 sent there first")

    def test_a_camera_that_is_too_much_to_decode_is_not_blamed(self) -> None:
        self.start_rtp(Camera(shoot("2560x1440", "-c:v libx264 -preset ultrafast -f h264"), fps=1000))
        self.expect_trouble("cannot decode the camera's video as fast as it comes")

    def test_sound_that_looks_like_h264_does_not_hide_an_h265_camera(self) -> None:
        camera = self.start_rtp(Camera(shoot(options="-c:v libx265 -f hevc")))
        send_video = camera.output

        def send_both(packet: bytes) -> None:
            header = struct.pack("!BBHII", 0x80, 98, len(camera.last_packets), 0, 7)
            send_video(header + b"\x78" + bytes(range(80)))
            send_video(packet)

        camera.output = send_both
        self.assertLess(statistics.median(self.open_screen().ages_ms(30)), 50)
        self.assertEqual(self.sender.log.read_text().count("the camera sends H.265"), 1)


def expect_slip_shown_and_lag_withheld(test: CameraTest, camera: Camera, screen: Screen) -> None:
    screen.await_more(20)
    camera.ticks_lost_per_frame = 1500
    test.expect_trouble("ms old when they arrive")
    camera.ticks_lost_per_frame = 0
    screen.await_more(30)
    test.assertLess(statistics.median(screen.ages_ms(10)), 50)

    def await_frames(count: int) -> None:
        sent = len(camera.last_packets)
        until("the camera has sent more", lambda: len(camera.last_packets) > sent + count)

    camera.behind_s = 0.2
    await_frames(15)
    shown = len(screen.seen)
    await_frames(45)
    test.assertEqual(len(screen.seen), shown)
