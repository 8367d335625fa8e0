# SPDX-License-Identifier: GPL-2.0-only
"""Network namespaces with no names, which vanish with the last process that uses them."""

import ctypes
import fcntl
import os
import signal
import struct
import subprocess
import time
import urllib.request
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

_LIBC = ctypes.CDLL(None, use_errno=True)
_NETWORK_NAMESPACE = 0x40000000
_TUNSETIFF, _BARE_IP_PACKETS = 0x400454CA, 0x1001
_PR_SET_PDEATHSIG = 1
_OWN_NAMESPACE = "/proc/thread-self/ns/net"
_PATIENCE_S = 30


def _must(outcome: int) -> None:
    if outcome != 0:
        raise OSError(ctypes.get_errno(), "network namespaces cannot be used here")


class Host:
    """Its processes and devices last until `stack` closes."""

    def __init__(self, stack: ExitStack) -> None:
        self._stack = stack
        with open(_OWN_NAMESPACE) as home:
            _must(_LIBC.unshare(_NETWORK_NAMESPACE))
            self._namespace = stack.enter_context(open(_OWN_NAMESPACE))
            _must(_LIBC.setns(home.fileno(), _NETWORK_NAMESPACE))
        self.ip("link set lo up")

    @contextmanager
    def _visit(self) -> Iterator[None]:
        with open(_OWN_NAMESPACE) as home:
            _must(_LIBC.setns(self._namespace.fileno(), _NETWORK_NAMESPACE))
            try:
                yield
            finally:
                _must(_LIBC.setns(home.fileno(), _NETWORK_NAMESPACE))

    def ip(self, *commands: str) -> None:
        with self._visit():
            subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def interface(self, name: str, address: str) -> int:
        """Makes a TUN device, and returns the descriptor of its far end."""
        with self._visit():
            far_end = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
            self._stack.callback(os.close, far_end)
            fcntl.ioctl(far_end, _TUNSETIFF, struct.pack("16sH22x", name.encode(), _BARE_IP_PACKETS))
        self.ip(f"link set {name} up", f"address add {address} dev {name}")
        return far_end

    def start(self, command: Sequence[str | Path], log: Path) -> "subprocess.Popen[bytes]":
        with self._visit(), log.open("wb") as output:
            process = subprocess.Popen(command, stdout=output, stderr=output,
                                       preexec_fn=lambda: _LIBC.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL))
        self._stack.callback(process.wait)
        self._stack.callback(process.kill)
        return process

    def ask(self, port: int, path: str, method: str = "GET", body: bytes = b"{}") -> str:
        """Asks a server on its loopback, and waits for one that is not ready yet."""
        request = urllib.request.Request(f"http://127.0.0.1:{port}{path}", body if method == "PUT" else None,
                                         {"Content-Type": "application/json"}, method=method)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        give_up = time.monotonic() + _PATIENCE_S
        while True:
            try:
                with self._visit(), opener.open(request, timeout=_PATIENCE_S) as reply:
                    return str(reply.read().decode())
            except OSError:
                if time.monotonic() > give_up:
                    raise
                time.sleep(0.05)
