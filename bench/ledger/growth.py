"""Grows a fleet of real relays by one command, while one relay is dead and cars drive, and checks the bill.

SIDELINK=build/release/sidelink PYTHONPATH=tests/programs python3 bench/ledger/growth.py -b
SITES="60 200" in the environment says from and to how many.
"""

import os
import sys
import time
import unittest

import fleet
from changing_fleet import ChangingFleet

fleet.PATIENCE_S = 300
PAIRS = 4


class Growth(ChangingFleet):
    def test_growth(self) -> None:
        before, after = map(int, os.environ.get("SITES", "60 200").split())
        self.found(before, 2 * PAIRS, settings="workers = 0")
        for site in range(PAIRS):
            self.drive_at(site)
        dead = before - 1
        self.destroy(dead)
        self.change_to(site for site in range(after + 1) if site != dead)
        self.settle()
        took = time.monotonic() - self.began
        moves = sum(relay.metric("ledger_shards_moved_total") for relay in self.running.values())
        billed = self.expect_exact_bills()
        print(f"{before} relays grew to {after} in {took:.1f} s and {moves:.0f} moves;",
              f"the bill of {billed} bytes is exact", file=sys.__stdout__)


if __name__ == "__main__":
    unittest.main()
