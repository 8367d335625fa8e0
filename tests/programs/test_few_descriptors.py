"""A relay that is short of descriptors."""

import resource
import subprocess

from fleet import SIDELINK, FleetTest, free_port, is_sanitized, until


class FewDescriptors(FleetTest):
    def setUp(self) -> None:
        super().setUp()
        self.found_city(cars=1, addresses=[f"127.0.0.1:{free_port()}"])
        self.relay = self.member("relay", 0, "workers = 0")

    def exit_code_under(self, limit: int) -> int | None:
        command = ["prlimit", "--core=0", f"--nofile={limit}", str(SIDELINK), "relay", str(self.relay.config)]
        with self.relay.log.open("wb") as log, subprocess.Popen(command, stderr=log, stdout=log) as process:
            try:
                until("it runs or ends", lambda: process.poll() or " is on " in self.relay.log.read_text())
                return process.poll()
            finally:
                process.kill()

    def test_it_starts_or_exits_with_the_cause(self) -> None:
        if is_sanitized():
            self.skipTest("the sanitizers need descriptors of their own")
        for limit in range(16, 100):
            if (code := self.exit_code_under(limit)) is None:
                return
            self.assertEqual(code, 2, f"under a limit of {limit}")
        self.fail("it never started")

    def test_it_raises_its_soft_limit(self) -> None:
        self.relay.program[:0] = ["prlimit", "--nofile=512:1024"]
        assert self.relay.start().process and self.relay.process
        self.assertEqual(resource.prlimit(self.relay.process.pid, resource.RLIMIT_NOFILE), (1024, 1024))
