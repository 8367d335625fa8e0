"""The operator's role: asks the ledger all through the run, and closes the day under load."""

import os
import subprocess
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from .machine import Clock, Log
from .plan import Plan

IN_FULL = "car,stream,site,day"
CLOSE = "close"
_SUMMARIES = ("car", "site", "day", "month")


def day_of(unix_time: float) -> str:
    return time.strftime("%Y-%m-%d", time.gmtime(unix_time))


def run(program: str, fleet: Path, plan: Plan, clock: Clock, path: Path) -> None:
    """A query starts every second, and every third is a summary.

    They pile up behind a slow one, but only to one for each processor: no promise says how quick they are.
    Once the cars have stopped they go one at a time, and the first after settling waits for none.
    A close that outlasts the run is judged by the answers that it holds up.
    """
    room = len(os.sched_getaffinity(0))
    log = Log(path)
    log.add("start", clock.start)

    def ask(question: str, *arguments: str) -> bool:
        asked = clock.now()
        result = subprocess.run([program, "ledger", *arguments, "--format", "csv"], cwd=fleet,
                                capture_output=True, text=True, timeout=plan.end if question == CLOSE else 60)
        log.add("answer", question, asked, clock.now(), result.returncode, result.stdout, result.stderr)
        return result.returncode == 0

    def close() -> bool:
        while not ask(CLOSE, "close", day_of(clock.start), "--early"):
            if clock.now() > plan.settled:
                return False
            time.sleep(1)
        return True

    with ThreadPoolExecutor(room + 2) as pool:
        work: list[Future[bool]] = []
        for second in range(int(plan.end) - 1):
            clock.sleep_until(second + 0.25)
            summary = second % 3 == 0 and second < plan.cars_stop
            by = _SUMMARIES[second // 3 % len(_SUMMARIES)] if summary else IN_FULL
            waiting = sum(not one.done() for one in work)
            if waiting < (room if second < plan.cars_stop else 1) or second == int(plan.settled):
                work.append(pool.submit(ask, by, "--by", by))
            if second == int(plan.closing):
                work += [pool.submit(close), pool.submit(close)]
        for finished in work:
            finished.result()
    log.close()
