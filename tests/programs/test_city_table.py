"""The scripts in bench/city, on a run whose two machines are both this one."""

import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from fleet import SIDELINK, free_port

BENCH = Path(__file__).resolve().parents[2] / "bench/city"
SCENARIO = "duration_s = 15\ncity = { sites = 1 }\nconvoys = [{ count = 5 }]\n"


class CityTable(unittest.TestCase):
    def start(self, folder: Path, role: str, *words: str) -> "subprocess.Popen[bytes]":
        machine = subprocess.Popen([BENCH / "machine.py", f"results/{role}", SIDELINK, "role", role, "s.toml",
                                    "--out", role, *words], cwd=folder)
        self.addCleanup(machine.wait)
        self.addCleanup(machine.terminate)
        return machine

    def test_it_has_the_work_of_each_part_and_the_frames_stages(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (folder / "s.toml").write_text(SCENARIO)
        common = ("--relays", f"127.0.0.1:{free_port()}", "--start", str(time.time() + 8))
        relays = self.start(folder, "relays", *common, "--sites", "0")
        own = f"127.0.0.1:{free_port()}"
        streets = self.start(folder, "streets", *common, "--streets", own, "--index", "0")
        self.assertEqual(streets.wait(), 0)
        relays.terminate()
        self.assertEqual(relays.wait(), 0)

        results = folder / "results"
        (results / "streets/run.json").rename(results / "run.json")
        subprocess.run([SIDELINK, "check", results], check=False)
        text = subprocess.check_output([BENCH / "table.py", results], text=True)
        rows = {cells[1].strip(): cells[2] for line in text.splitlines() if len(cells := line.split("|")) > 2}
        for label in ("all threads, running", "written to disk, MB/s", "cores that compute cars", "typical"):
            self.assertIn(label, rows)
        self.assertGreater(float(rows["all threads, running"]), 0)
        self.assertGreater(float(rows["cores that compute cars"]), 0)
        self.assertGreater(float(rows["from the last frame until every car's bill is read"]), 5)
