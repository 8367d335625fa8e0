"""RTP in and out with the real ffmpeg and GStreamer at both ends, compared picture by picture."""

import os
import queue
import re
import shlex
import signal
import subprocess
import threading
import time
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import IO

from fleet import PATIENCE_S, FleetTest, Member, free_port, until
from labelling import ask_the_time

# The size of the picture that says that the view is lost, so that no player has to rescale.
WIDTH, HEIGHT = 256, 144
PICTURE_BYTES = WIDTH * HEIGHT * 3 // 2
CLIP_FRAMES = 300
RUN_FRAMES = 10  # this many pictures in a row prove that video is flowing

FFMPEG = "ffmpeg -nostdin -hide_banner -nostats"
FROM_SDP = (
    "-protocol_whitelist file,udp,rtp -analyzeduration 0 -probesize 32 -threads 1 -i ahead.sdp -vf showinfo"
)
PLAYERS = {
    "ffmpeg": f"{FFMPEG} {FROM_SDP} -f null -",
    "ffplay": f"ffplay -hide_banner -nostats -noframedrop {FROM_SDP}",
    "gstreamer": "gst-launch-1.0 -q filesrc location=ahead.sdp ! sdpdemux latency=0 ! decodebin"
    " ! video/x-raw,format=I420 ! fdsink sync=false",
}
CAMERAS = {
    # The parameter sets are only in the SDP, and RTCP shares the port.
    "ffmpeg": FFMPEG + " -v error -re -stream_loop -1 -i clip.mp4 -c copy -sdp_file camera.sdp"
    " -f rtp rtp://127.0.0.1:{port}?rtcpport={port}",
    "gstreamer": "gst-launch-1.0 -q filesrc location=clip.mp4 ! qtdemux ! h264parse"
    " ! rtph264pay mtu=9000 aggregate-mode=zero-latency config-interval=-1"
    " ! udpsink host=127.0.0.1 port={port}",
}
CAMERA_WITH_KEYS_ONLY_ON_REQUEST = (
    "gst-launch-1.0 -q rtpbin name=bin rtp-profile=avpf videotestsrc is-live=true pattern=ball"
    f" ! video/x-raw,format=I420,width={WIDTH},height={HEIGHT},framerate=30/1"
    " ! x264enc tune=zerolatency speed-preset=ultrafast key-int-max=100000 option-string=scenecut=0"
    " ! rtph264pay ! bin.send_rtp_sink_0 bin.send_rtp_src_0 ! udpsink host=127.0.0.1 port={port} sync=false"
    " bin.send_rtcp_src_0 ! udpsink host=127.0.0.1 port={port} sync=false async=false"
    " udpsrc address=127.0.0.1 port={rtcp} ! bin.recv_rtcp_sink_0"
)


def raw_checksums(pipe: IO[bytes]) -> Iterator[int]:
    while len(picture := pipe.read(PICTURE_BYTES)) == PICTURE_BYTES:
        yield zlib.adler32(picture, 0)


def logged_checksums(pipe: IO[bytes]) -> Iterator[int]:
    """The same figures, as ffmpeg's showinfo filter prints them."""
    for line in pipe:
        if found := re.search(rb" checksum:([0-9A-F]{8})", line):
            yield int(found[1], 16)


def is_bound(port: int) -> bool:
    return any(f":{port:04X} " in table.read_text() for table in Path("/proc/net").glob("udp*"))


class Rtp(FleetTest):
    def setUp(self) -> None:
        super().setUp()
        self.found_city(cars=2)
        self.port = free_port()
        self.rtcp = free_port()
        self.output = free_port()

    def launch(self, command: str, **pipes: int) -> subprocess.Popen[bytes]:
        words = shlex.split(command.format(port=self.port, rtcp=self.rtcp))
        environment = {**os.environ, "SDL_VIDEODRIVER": "dummy", "SDL_AUDIODRIVER": "dummy"}
        process = subprocess.Popen(
            words, cwd=self.folder, env=environment, stdout=pipes.get("stdout"), stderr=pipes.get("stderr")
        )
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def play(self, player: str) -> Iterator[int]:
        """The checksum of each picture that the player decodes."""
        raw = player == "gstreamer"
        process = self.launch(PLAYERS[player], **{"stdout" if raw else "stderr": subprocess.PIPE})
        pipe = process.stdout or process.stderr
        checksums: queue.Queue[int] = queue.Queue()

        def read() -> None:
            assert pipe
            with pipe:
                for checksum in (raw_checksums if raw else logged_checksums)(pipe):
                    checksums.put(checksum)

        threading.Thread(target=read, daemon=True).start()
        return iter(lambda: checksums.get(timeout=PATIENCE_S), None)

    def make_clip(self) -> dict[int, int]:
        """Each picture's place in the clip, by its checksum."""
        encode = (
            f"{FFMPEG} -v error -f lavfi -i testsrc2=s={WIDTH}x{HEIGHT}:r=30 -frames:v {CLIP_FRAMES}"
            " -preset veryfast -qp 10 -g 15 -bf 0 -slices 4 clip.mp4"
        )
        self.assertEqual(self.launch(encode).wait(), 0)
        pipe = self.launch(f"{FFMPEG} -v error -i clip.mp4 -f rawvideo -", stdout=subprocess.PIPE).stdout
        assert pipe
        with pipe:
            places = {checksum: place for place, checksum in enumerate(raw_checksums(pipe))}
        self.assertEqual(len(places), CLIP_FRAMES)
        return places

    def start_sender(self, more: str = "") -> Member:
        video = f'rtp = "127.0.0.1:{self.port}"\nrtcp = "127.0.0.1:{self.rtcp}"\nreencode = false\n{more}'
        return self.loopback_car(1, f"[video]\nautostart = true\ncapture_delay_ms = 0\n{video}").start()

    def start_receiver(self, codec: str = "h264") -> Member:
        output = f'watch = 1\nrtp = "127.0.0.1:{self.output}"\nsdp = "ahead.sdp"\ncodec = "{codec}"'
        return self.loopback_car(2, f'[[outputs]]\nname = "ahead"\n{output}').start()

    def expect_clip_then_lost_view(self, camera: str, player: str) -> None:
        places = self.make_clip()
        self.start_receiver()
        decoder, sdp = free_port(), self.folder / "ahead.sdp"
        ask_the_time(self, self.output, decoder)
        sdp.write_bytes(sdp.read_bytes().replace(b"video %d" % self.output, b"video %d" % decoder))
        if camera == "gstreamer":
            self.start_sender("require_reports = false")
        source = self.launch(CAMERAS[camera])
        if camera == "ffmpeg":
            sdp = self.folder / "camera.sdp"
            until("the camera has written its SDP", lambda: sdp.exists() and "sprop" in sdp.read_text())
            self.start_sender('sdp = "camera.sdp"\nrequire_reports = false')

        shown: list[int | None] = []
        strangers: set[int] = set()
        pictures = self.play(player)
        for _, checksum in zip(range(3 * CLIP_FRAMES), pictures):
            shown.append(places.get(checksum))
            if shown[-1] is None:
                strangers.add(checksum)
            if (last := shown[-1]) and shown[-RUN_FRAMES:] == list(range(last + 1 - RUN_FRAMES, last + 1)):
                break
        else:
            self.fail(f"the clip never played: {shown}")
        source.kill()
        strangers.add(next(checksum for checksum in pictures if checksum not in places))
        strangers.update(next(pictures) for _ in range(RUN_FRAMES))
        self.assertEqual(len(strangers - set(places)), 1, "all but the lost view's picture are the clip's")

    def expect_moving_pictures(self, player: str) -> None:
        seen: set[int] = set()
        for _, checksum in zip(range(CLIP_FRAMES), self.play(player)):
            seen.add(checksum)
            if len(seen) > RUN_FRAMES:
                return
        self.fail(f"{player} showed only {len(seen)} different pictures")

    def test_ffmpeg_to_gstreamer(self) -> None:
        self.expect_clip_then_lost_view("ffmpeg", "gstreamer")

    def test_gstreamer_to_ffmpeg(self) -> None:
        self.expect_clip_then_lost_view("gstreamer", "ffmpeg")

    def test_ffmpeg_to_ffplay(self) -> None:
        self.expect_clip_then_lost_view("ffmpeg", "ffplay")

    def test_a_late_joiner_gets_a_key_frame_by_rtcp(self) -> None:
        sender = self.start_sender()
        self.launch(CAMERA_WITH_KEYS_ONLY_ON_REQUEST)
        arrived = 'datagrams_total{link="camera",direction="in"}'
        until("its first key frame has gone by", lambda: sender.metric(arrived) > 50)
        receiver = self.start_receiver()
        ask_the_time(self, self.output)
        receiver.await_more("frames_shown_total", RUN_FRAMES)

    def start_encoder(self) -> Member:
        road = f'source = "road"\nwidth = {WIDTH}\nheight = {HEIGHT}\nbitrate_mbps = 0.5'
        return self.loopback_car(1, f"[video]\nautostart = true\n{road}").start()

    def expect_no_late_picture(self, player: str) -> None:
        """The receiver is held up again and again, so that frames are whole but late."""
        receiver = self.start_receiver("vp8")
        pictures = self.play(player)
        until("the player listens", lambda: is_bound(self.output))
        sender = self.start_encoder()
        receiver.await_more("frames_shown_total", RUN_FRAMES)

        def enough_were_late() -> bool:
            receiver.send(signal.SIGSTOP)
            time.sleep(0.12)
            receiver.send(signal.SIGCONT)
            return receiver.metric("frames_late_total") >= 2 * RUN_FRAMES

        until("frames have been late", enough_were_late)
        receiver.await_more("frames_shown_total", RUN_FRAMES)
        sender.stop()
        drawn: list[int] = []
        while len(drawn) < RUN_FRAMES or len(set(drawn[-RUN_FRAMES:])) > 1:
            drawn.append(next(pictures))
        video = [checksum for checksum in drawn if checksum != drawn[-1]]  # the last is the lost view
        self.assertGreater(len(video), RUN_FRAMES)
        self.assertLessEqual(len(video), receiver.metric("frames_shown_total"))

    def test_ffmpeg_draws_no_late_vp8(self) -> None:
        self.expect_no_late_picture("ffmpeg")

    def test_gstreamer_draws_no_late_vp8(self) -> None:
        self.expect_no_late_picture("gstreamer")

    def expect_our_encoder_in(self, player: str) -> None:
        self.start_encoder()
        self.start_receiver("vp8").await_more("frames_shown_total", RUN_FRAMES)
        self.expect_moving_pictures(player)

    def test_our_encoder_to_a_late_ffmpeg(self) -> None:
        self.expect_our_encoder_in("ffmpeg")

    def test_our_encoder_to_a_late_gstreamer(self) -> None:
        self.expect_our_encoder_in("gstreamer")
