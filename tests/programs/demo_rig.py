"""Starts `sidelink demo`, and calls its server."""

import http.client
import json
import re
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from browser import BrowserTest
from fleet import SIDELINK


class DemoRig(BrowserTest):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def start(self, *options: str) -> None:
        command = [str(SIDELINK), "demo", "--out", str(self.folder), *options]
        self.demo = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        self.addCleanup(self.demo.kill)
        assert self.demo.stdout
        found = (re.search(r"http://(127\.0\.0\.1:\d+)/", line) for line in self.demo.stdout)
        self.address = next(match[1] for match in found if match)

    def end(self, status: int = 0) -> Any:
        verdict = self.demo.communicate(timeout=60)[0]
        self.assertEqual(self.demo.returncode, status, verdict)
        return json.loads((self.folder / "summary.json").read_text())

    def call(self, method: str, path: str, host: str = "") -> tuple[int, bytes]:
        connection = http.client.HTTPConnection(self.address, timeout=10)
        self.addCleanup(connection.close)
        connection.request(method, path, headers={"Host": host or self.address})
        reply = connection.getresponse()
        return reply.status, reply.read()

    def figures(self) -> Any:
        return json.loads(self.call("GET", "/state")[1]).get("run", {"now_s": 0})
