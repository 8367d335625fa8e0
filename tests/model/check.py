"""Searches the models exhaustively with spin. Each must hold, and must fail with any one rule weakened.

`check.py homes N=3 STARTS=2 NO_CATCH_UP=1` runs one search, and prints the steps of its counterexample.
"""

import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

# Each model's sound settings, with the weakenings that must fail in them.
CASES = {
    "homes": {
        "N=3 STARTS=2": "NO_CATCH_UP FEWER_VOUCH FEWER_IN_A_COLD_START SOURCE_FORGETS REPLIES_NAME_NO_RUNS "
                        "NO_WRITE_BACK PAST_THE_COVER PULL_KEEPS_THE_CUT",
        "N=3 STARTS=3": "NO_STARTING_OVER ONLY_PULLS_BRING_NEWS",
        "N=5 STARTS=2": "ANYONE_VOUCHES",
    },
    "epochs": {
        "N=3 MOVERS=1 DEATHS=0": "SEALED_HOMES_VOTE SEALED_HOMES_ANSWER SEALS_ARE_NOT_COPIED "
                                 "FILL_WHILE_SEALING UNSEALED_HOMES_FILL FEWER_ARE_READ FEWER_ARE_FILLED "
                                 "ANY_FILLED_HOME_VOTES",
        "N=3 MOVERS=2 DEATHS=0": "TWO_SUCCESSORS",
        "N=3 MOVERS=2 DEATHS=1": "SEAL_EVERY_HOME SEAL_NAMES_THE_HOMES",
        "N=5 MOVERS=1 DEATHS=0": "",
    },
    "stamps": {
        "N=3": "STAMP_ANY_HOME STAMPS_COME_FIRST RESTORE_STAMPS NO_ROW_FOR_A_START ROW_ONLY_ON_NEW_DISKS",
    },
    "days": {
        "N=3 CLOSERS=1 LOSSES=1": "DRAFT_IS_FINAL COMPARE_WITH_ONE_HOME BALLOTS_ARE_READ_ONCE "
                                  "FEWER_HOLD_THE_FILE RECEIPT_BEFORE_SYNC RECEIPTS_NAME_NO_RUNS "
                                  "DROP_THE_WHOLE_DAY ONLY_NAMED_FILES_ARE_FETCHED WHOLE_WITHOUT_FILES "
                                  "MISSING_IS_EMPTY",
        "N=3 CLOSERS=2 LOSSES=0": "OWN_HASH_ANYWAY OUTBID_DECIDES DROP_WHEN_ACCEPTED DISCARD_WHEN_OUTBID",
    },
    "erasure": {
        "N=3": "ERASE_AT_ONCE CLOSE_READS_UNSEALED_HOMES SEALED_HOMES_VOTE RECEIPTS_ARE_MIXED "
               "ORDERS_ARE_NOT_COPIED ERASE_WHEN_SEALED KEPT_IS_BILLED KEPT_IS_ERASED OLD_ROWS_ARE_LISTED "
               "ONE_HOME_IS_BELIEVED COPIES_IGNORE_ORDERS",
    },
}


def holds(model: str, settings: list[str], explain: bool = False) -> bool:
    values = dict.fromkeys(" ".join(CASES[model].values()).split(), "0")
    weakened = any(setting.split("=")[0] in values for setting in settings)
    values.update(setting.partition("=")[::2] for setting in settings)
    spin = ["spin", *(f"-D{name}={value}" for name, value in values.items())]
    with tempfile.TemporaryDirectory() as folder:
        def run(*command: str) -> str:
            done = subprocess.run(command, cwd=folder, text=True, capture_output=True)
            if done.returncode != 0:
                sys.exit(f"{command[0]} failed: {done.stdout}{done.stderr}")
            return done.stdout

        for source in Path(__file__).parent.glob("*.pml"):
            shutil.copy(source, folder)
        run(*spin, "-a", f"{model}.pml")
        effort = "-O0" if weakened else "-O1"  # a violation is found in less time than optimising takes
        run("gcc", "-w", effort, "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=4096", "-o", "pan", "pan.c")
        report = run("./pan", "-n", "-m1000000", "-w22")
        violated = "pan:1: assertion violated" in report and "invalid array index" not in report
        states = re.search(r"(\S+) states, stored", report)
        whole = "errors: 0" in report and not re.search("too small|not completed", report)
        if not states or not (violated or whole):
            sys.exit(f"the search did not finish: {report}")
        if violated and explain:
            print(run(*spin, "-t", f"{model}.pml"))
    print(model, *settings, "fails" if violated else "holds", f"in {states[1]} states", flush=True)
    return not violated


def main() -> int:
    if not shutil.which("spin"):
        sys.exit("spin is not installed; it is in packages/test.txt")
    model, *chosen = sys.argv[1:]
    if chosen:
        return 0 if holds(model, chosen, explain=True) else 1
    right = []
    for settings, weakenings in CASES[model].items():
        right.append(holds(model, settings.split()))
        right += [not holds(model, [*settings.split(), f"{weak}=1"]) for weak in weakenings.split()]
    return 0 if all(right) else 1


if __name__ == "__main__":
    sys.exit(main())
