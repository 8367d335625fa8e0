"""A buyer measures a cell, and plans a fleet in it."""

import csv
import json
import socket
import subprocess
import threading
import time
from typing import Any

from fleet import SIDELINK, FleetTest, free_port

FLEET = ["--cars", "1000", "--hours", "2", "--price-per-gb", "3", "--streams", "4", "--seconds", "10"]


class Plan(FleetTest):
    def setUp(self) -> None:
        super().setUp()
        self.folder.mkdir()

    def plan(self, *cell: str) -> dict[str, Any]:
        answer = json.loads(self.sidelink("plan", *FLEET, *cell, "--format", "json"))
        return {row["repair"]: row for row in answer["rows"]}

    def slow_cell(self, server: int, probes: int) -> str:
        """It holds each probe for 70 ms, and loses the third."""
        near, far = (self.enterContext(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(2))
        near.bind(("127.0.0.1", free_port()))

        def carry() -> None:
            for number in range(probes):
                probe, modem = near.recvfrom(2000)
                if number != 2:
                    time.sleep(0.07)
                    far.sendto(probe, ("127.0.0.1", server))
                    near.sendto(far.recv(2000), modem)

        threading.Thread(target=carry, daemon=True).start()
        return f"127.0.0.1:{near.getsockname()[1]}"

    def test_a_slow_cell_is_measured_and_buys_nothing_where_a_quick_one_does(self) -> None:
        port = free_port()
        command = [str(SIDELINK), "measure-cell", "--serve", f"127.0.0.1:{port}", "--seconds", "60"]
        server = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE))
        self.addCleanup(server.kill)
        assert server.stdout
        server.stdout.readline()
        said = self.sidelink("measure-cell", self.slow_cell(port, 20), "--seconds", "2")
        self.assertIn("1 of 20 probes were lost", said)
        rows = csv.DictReader((self.folder / "cell.csv").read_text().splitlines())
        delays = [float(row["delay_ms"]) for row in rows]
        self.assertTrue(35 <= min(delays) < 70 and delays[2] == 500, delays)

        slow, quick = self.plan("--cell", "cell.csv"), self.plan("--leg-ms", "2,5")
        self.assertGreater(slow["cellular"]["missed_percent"], 0.9 * slow["none"]["missed_percent"])
        self.assertLess(quick["cellular"]["missed_percent"], 0.7 * quick["none"]["missed_percent"])
        self.assertEqual([quick[way]["cost_per_month"] > 0 for way in quick], [False, True, False, True])
        cellular = quick["cellular"]
        self.assertAlmostEqual(cellular["cost_per_month"], 3 * cellular["mb_per_car_month"], places=2)
        # The cap allows 8% of 4 Mbps for 60 hours.
        self.assertTrue(500 < cellular["mb_per_car_month"] < 0.08 * 0.5 * 60 * 3600)

    def test_bad_input_is_named(self) -> None:
        (self.folder / "bad.csv").write_text("time_ms,delay_ms\n0,-4\n9,1\n")
        for cell, cause in (
            (["--seed", "1"], "give the cell's delays"),
            (["--leg-ms", "9,2"], "least delay first"),
            (["--cell", "none.csv"], "none.csv"),
            (["--cell", "bad.csv"], "bad.csv:2"),
        ):
            self.assertIn(cause, self.sidelink("plan", *FLEET, *cell, expect=2))
        said = self.sidelink("measure-cell", f"127.0.0.1:{free_port()}", "--seconds", "1", expect=1)
        self.assertIn("Nothing came back", said)
        self.assertFalse((self.folder / "cell.csv").exists())
