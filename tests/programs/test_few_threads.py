"""Commands that must fit a container's limit on process ids."""

import subprocess
import time
from pathlib import Path

from fleet import SIDELINK, FleetTest

THREADS_MAX = 100  # 16 for fibers, 64 for their requests, and a few more


class FewThreads(FleetTest):
    def most_threads(self, *words: str) -> int:
        most = 0
        with subprocess.Popen([SIDELINK, *words], cwd=self.folder, stdout=subprocess.DEVNULL) as command:
            while command.poll() is None:
                status = Path(f"/proc/{command.pid}/status").read_text()
                most = max(most, int(status.partition("Threads:")[2].split()[0]))
                time.sleep(0.002)
        self.assertEqual(command.returncode, 0)
        return most

    def test_reading_every_shard_takes_few_threads(self) -> None:
        self.found_city(cars=1)
        self.start_relays()
        for words in (["ledger"], ["ledger", "--car=1"], ["status"], ["ledger", "backup", "all.db"]):
            with self.subTest(words):
                self.assertIn(self.most_threads(*words), range(1, THREADS_MAX + 1))
