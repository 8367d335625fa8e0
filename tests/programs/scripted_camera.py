"""Cameras whose pictures say when they were taken, and whose faults a test can switch on.

Picture n is taken when the monotonic clock reads n frame intervals, and six bars along its top spell n modulo
CYCLE. So whoever sees a picture can tell its age.
"""

import hashlib
import re
import socket
import struct
import subprocess
import threading
import time
from collections.abc import Callable
from contextlib import suppress

CYCLE = 60
FRAGMENT_BYTES = 1200
NONCE = "5eed"
DESCRIPTION = (
    "v=0\r\nm=audio 0 RTP/AVP 8\r\na=control:sound\r\n"
    "m=video 0 RTP/AVP 96\r\na=rtpmap:96 {}/90000\r\na=control:video\r\n"
)

Film = list[list[bytes]]


def shoot(size: str = "256x144", options: str = "-c:v libx264 -f h264", rate: str = "300k",
          frozen: bool = False) -> Film:
    """The RTP payloads of each of CYCLE frames. Every tenth is a key frame."""
    bars = "geq=lum='16+219*mod(floor(N/pow(2,floor(X/32))),2)':cb=128:cr=128"
    width, height = map(int, size.split("x"))
    scene = f"color=s={width}x32:r=30,format=yuv420p,{bars}[n];testsrc2=s={width}x{height - 32}:r=30[v]"
    freeze = ",noise=alls=9,loop=-1:1" * frozen
    command = (
        f"ffmpeg -v error -filter_complex {scene};[n][v]vstack,format=yuv420p{freeze}"
        f" -frames:v {CYCLE} -preset superfast -tune zerolatency -threads 1 -b:v {rate} -g 10"
        " -x264-params aud=1:scenecut=0"
        f" -x265-params aud=1:scenecut=0:repeat-headers=1:open-gop=0:log-level=none {options} -"
    )
    h265 = "hevc" in options
    film: Film = [[]]
    for unit in subprocess.check_output(command.split()).split(b"\0\0\1")[1:]:
        if (unit[0] >> 1 == 35) if h265 else (unit[0] & 31 == 9):
            film += [[]] * bool(film[-1])
        else:
            film[-1] += fragments(unit.rstrip(b"\0"), h265)
    return film


def fragments(unit: bytes, h265: bool) -> list[bytes]:
    if len(unit) <= FRAGMENT_BYTES:
        return [unit]
    head = bytes([98, unit[1]] if h265 else [unit[0] & 0xE0 | 28])
    kind = unit[0] >> 1 if h265 else unit[0] & 31
    starts = range(len(head), len(unit), FRAGMENT_BYTES)
    return [
        head + bytes([kind | (at == starts[0]) << 7 | (at == starts[-1]) << 6]) + unit[at:at + FRAGMENT_BYTES]
        for at in starts
    ]


def number_of(row: bytes) -> int:
    """From a row of pixels that crosses the bars, at the size at which they were shot."""
    return sum((row[16 + 32 * bit] > 128) << bit for bit in range(6))


def age_ms(number: int, seen_at: float, fps: float = 30) -> float:
    return (seen_at * fps - number) % CYCLE / fps * 1000


class Camera:
    """Sends its film for ever, to wherever `output` leads."""

    def __init__(self, film: Film, fps: float = 30) -> None:
        self.film, self.fps = film, fps
        self.output: Callable[[bytes], object] = len
        self.udp = socket.socket(type=socket.SOCK_DGRAM)
        self.behind_s = 0.0  # frames leave this long after their timestamps
        self.stalled_until = 0.0
        self.understated_s = 0.0  # by its sender reports
        self.ticks_added = 0  # to each timestamp
        self.ticks_lost_per_frame = 0  # as when timestamps count frames, and the sensor slows down
        # A sender report follows every tenth frame.
        self.report_to: Callable[[bytes], object] = lambda report: self.output(report)
        self.last_packets: list[tuple[int, float]] = []  # when each frame's left
        self.ended = threading.Event()
        threading.Thread(target=self.run, daemon=True).start()

    def send_to(self, port: int) -> None:
        self.output = lambda packet: self.udp.sendto(packet, ("127.0.0.1", port))

    def run(self) -> None:
        number, sequence = int(time.monotonic() * self.fps), 0
        while True:
            number += 1
            if self.ended.wait(max(number / self.fps + self.behind_s, self.stalled_until) - time.monotonic()):
                return
            payloads = self.film[number % CYCLE]
            for index, payload in enumerate(payloads, 1):
                sequence += 1
                if index == len(payloads):
                    self.last_packets.append((number, time.monotonic()))
                kind = 96 | (index == len(payloads)) << 7
                ticks = (round(number * 90000 / self.fps) + self.ticks_added) % 2**32
                with suppress(OSError):
                    self.output(struct.pack("!BBHII", 0x80, kind, sequence % 65536, ticks, 1) + payload)
            if number % 10 == 5:
                with suppress(OSError):
                    self.report_to(self.sender_report())
            self.ticks_added -= self.ticks_lost_per_frame

    def sender_report(self) -> bytes:
        now = time.monotonic()
        ticks = (round((now - self.understated_s) * 90000) + self.ticks_added) % 2**32
        return struct.pack("!BBHIQIII", 0x80, 200, 6, 1, int(now * 2**32), ticks, 0, 0)

    def close(self) -> None:
        self.ended.set()
        self.udp.close()


def digest(*parts: str) -> str:
    return hashlib.md5(":".join(parts).encode()).hexdigest()


def interleaved(packet: bytes) -> bytes:
    return struct.pack("!cBH", b"$", 3 if packet[1] == 200 else 2, len(packet)) + packet


class RtspCamera(Camera):
    """With a password, it asks for that by Digest, of the user `car`."""

    def __init__(self, film: Film, codec: str = "H264", tcp: bool = True, password: str = "") -> None:
        super().__init__(film)
        self.codec, self.tcp, self.password = codec, tcp, password
        self.server = socket.create_server(("127.0.0.1", 0))
        self.port = self.server.getsockname()[1]
        self.methods: list[str] = []
        self.rtcp_heard: list[bytes] = []  # over TCP
        self.ticks_between_sessions = 0
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self) -> None:
        while not self.ended.is_set():
            with suppress(OSError), self.server.accept()[0] as client, client.makefile("rb") as lines:
                self.client = client
                client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                while first := lines.read(1):
                    if first == b"$":
                        self.rtcp_heard.append(lines.read(int.from_bytes(lines.read(3)[1:], "big")))
                        continue
                    request = (first + b"".join(iter(lambda: lines.readline() or b"\r\n", b"\r\n"))).decode()
                    self.answer(client, request)

    def knows_password(self, request: str, method: str, url: str) -> bool:
        given = dict(re.findall(r'(\w+)="?([^",\r]*)', request))
        nonces = NONCE, given.get("nc", ""), given.get("cnonce", ""), "auth"
        secret = digest("car", "road", self.password)
        return given.get("response") == digest(secret, *nonces, digest(method, url))

    def answer(self, client: socket.socket, request: str) -> None:
        method, url = request.split()[:2]
        status, headers, body = "200 OK", "Session: 7;timeout=3\r\n", ""
        udp = re.search(r"client_port=(\d+)", request)
        if self.password and not self.knows_password(request, method, url):
            status = "401 Unauthorized"
            headers = f'WWW-Authenticate: Digest realm="road", nonce="{NONCE}", qop="auth"\r\n'
        elif method == "OPTIONS":
            headers = "Public: OPTIONS, DESCRIBE, SETUP, PLAY, TEARDOWN\r\n"
        elif method == "DESCRIBE":
            body = DESCRIPTION.format(self.codec)
            headers = f"Content-Type: application/sdp\r\nContent-Length: {len(body)}\r\n"
        elif method == "SETUP" and (not url.endswith("/video") or self.tcp == bool(udp)):
            status = "461 Unsupported Transport"
        elif method == "SETUP" and udp:
            headers += f"Transport: RTP/AVP;unicast;{udp[0]};server_port={self.port - 1}-{self.port}\r\n"
            self.send_to(int(udp[1]))
        elif method == "SETUP":
            headers += "Transport: RTP/AVP/TCP;unicast;interleaved=2-3\r\n"
        elif method == "PLAY":
            self.ticks_added += self.ticks_between_sessions
        self.methods.append(method)
        count = re.findall(r"CSeq: \d+", request)[0]
        self.send(client, f"RTSP/1.0 {status}\r\n{count}\r\n{headers}\r\n{body}".encode())
        if method == "PLAY" and self.tcp:
            self.output = lambda packet: self.send(client, interleaved(packet))

    def send(self, client: socket.socket, data: bytes) -> None:
        client.sendall(data)

    def hang_up(self) -> None:
        self.client.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        super().close()
        self.server.shutdown(socket.SHUT_RDWR)
        self.server.close()
