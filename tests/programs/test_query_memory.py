"""A relay's memory returns to where it was after the largest queries. ENTRIES_PER_CAR_DAY sets their size."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

from fleet import SIDELINK, FleetTest, until

GROWTH_BYTES_MAX = 50e6


class QueryMemory(FleetTest):
    def resident(self) -> list[float]:
        return [relay.metric("process_resident_memory_bytes") for relay in self.relays]

    def test_backups_and_bills_of_a_shards_month_leave_little_behind(self) -> None:
        self.found_city(cars=1)
        entries = os.environ.get("ENTRIES_PER_CAR_DAY", "200")
        subprocess.run([SIDELINK.with_name("seed_backup"), "seed.db", entries], cwd=self.folder, check=True)
        with ThreadPoolExecutor() as pool:
            restores = [["restore", "seed.db", f"--site={n}", f"--data=data/relay-{n}"] for n in range(3)]
            list(pool.map(lambda words: self.sidelink("ledger", *words), restores))
            self.start_relays()
            before = self.resident()
            backups = [["backup", f"{n}.db"] for n in range(2)]
            bills = [["--by", "car,stream,site,day", "--format", "csv"]] * 4
            answers = list(pool.map(lambda words: self.sidelink("ledger", *words), backups + bills))
        self.assertGreater(answers[-1].count("\n"), 156 * 31 * int(entries))

        def growth() -> list[float]:
            return [after - earlier for after, earlier in zip(self.resident(), before)]

        print("growth just after the queries:", growth())
        until("the memory is given back", lambda: max(growth()) < GROWTH_BYTES_MAX)
        print("growth in the end:", growth())
