#!/usr/bin/python3
"""Runs one metro on two large relays and a third site that keeps only the ledger, and takes one relay away.

Every stream has sessions at both relays, and half of them send their repairs through each. A twentieth
more end one by one during the run, so that some counts are acknowledged once and never reported again.

  run      does it all on this machine. The second relay is killed, and later started again on its disk.
           The first is killed at the end, so that the bill comes from the one that returned
  prepare  makes the fleet's folder for separate machines, and prints the commands to run there.
           Take the second relay away yourself, after each load has printed its first line
  judge    reads what those loads printed, and asks the fleet for its bill

The exit code is 1 if a repair or a bill was wrong, or a limit was missed.
"""

import argparse
import json
import os
import random
import shlex
import signal
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from capacity import CARS_PER_STREAM, ORDINARY, print_heading, print_row, share
from relays import (BUILD, LOAD, PATIENCE_S, SITES, Relay, await_saving, free_ports, load_command,
                    memory_peak_mb, metric, pinned, prepare_relays, process, run_folder, sure_bill)

FAILOVER_MAX_S = 2
OWN_LOSS_MAX = 0.01
ENDING_SHARE = 0.05
HTTP_PORT = 9740
SHARDS = 256


def loads(options: argparse.Namespace, folder: Path, count: int, threads: int) -> list[dict[str, Any]]:
    """That many, which share the cars."""
    half = options.cars // CARS_PER_STREAM // count // 2
    ending = max(1, round(2 * half * ENDING_SHARE))
    return [ORDINARY | {"relay": "sidelink", "fleet": folder, "streams": half, "twins": half,
                        "ending": ending, "first": part * (2 * half + ending), "threads": threads,
                        "seconds": options.seconds, "cars-per-s": options.cars_per_s / count,
                        "seed": options.seed or random.getrandbits(32)} for part in range(count)]


def make_metro(relay: Relay, folder: Path, addresses: list[str], http_ports: list[int],
               parts: list[dict[str, Any]]) -> list[list[str]]:
    sites = folder.with_name("sites.csv")
    sites.write_text("id,address,latitude,longitude,serves_cars\n"
                     f"0,{addresses[0]},48.10,11.5,yes\n1,{addresses[1]},48.15,11.5,yes\n"
                     f"2,{addresses[2]},,,no\n")
    subprocess.run([relay.program, "init", folder, "--cars", "0", "--sites", sites], check=True,
                   stdout=subprocess.DEVNULL)
    streams = sum(part["streams"] + part["twins"] + part["ending"] for part in parts)
    everyone = load_command({"relay": "sidelink", "fleet": folder, "streams": streams})
    return prepare_relays(relay, folder, http_ports, everyone, large=2)


def total(flows: list[Any]) -> dict[str, int]:
    return {key: sum(flow[key] for flow in flows) for key in ("sent", "arrived")}


def print_seconds(parts: list[Any]) -> None:
    print_heading("second", "delivered: the survivor's streams", "hold p99, ms", "the other's",
                  "hold p99, ms")
    for second in range(len(parts[0][0]["repairs_by_second"])):
        cells: list[object] = [second]
        for kind in (0, 1):
            flows = [part[kind]["repairs_by_second"][second] for part in parts]
            cells += [f"{share(total(flows)):.2%}", max(flow["p99_ms"] for flow in flows)]
        print_row(*cells)


def judge_repairs(parts: list[Any]) -> bool:
    """Each part has the survivor's streams, the other relay's, and those that ended."""
    outages = [twins["outage"] for _, twins, _ in parts]
    slowest = max(outage["repaired_max_s"] for outage in outages)
    never = sum(outage["never_repaired"] for outage in outages)
    meanwhile = [flow for own, twins, _ in parts for second, flow in enumerate(own["repairs_by_second"])
                 if -1 < second - twins["outage"]["from_s"] < FAILOVER_MAX_S]
    lost = 1 - share(total(meanwhile))
    groups = [group for part in parts for group in part]
    wrong = sum(group["wrong"] for group in groups)
    worst = min(share(total(list(flows)))
                for flows in zip(*(own["repairs_by_second"] for own, _, _ in parts)))
    print(f"\nThe second relay was silent for {max(outage['length_s'] for outage in outages):.1f} s.")
    print(f"Its streams' next timely repair: {max(outage['repaired_p50_s'] for outage in outages):.2f} s "
          f"at the median, {slowest:.2f} s at the slowest, and {never} had none.")
    print(f"The survivor's own streams lost {lost:.3%} of their repairs meanwhile, "
          f"{1 - share(total([own['repairs'] for own, _, _ in parts])):.3%} in all, "
          f"and {1 - worst:.3%} in their worst second.")
    print(f"Their hold p99: {max(own['repairs']['p99_ms'] for own, _, _ in parts)} ms.")
    print(f"Wrong downlinks: {wrong}. The load ran up to {max(group['lag_ms_max'] for group in groups):.0f} "
          f"ms late, and left {sum(group['unread'] for group in groups)} datagrams unread.")
    return bool(slowest <= FAILOVER_MAX_S and never == wrong == 0 and lost <= OWN_LOSS_MAX)


def judge_bill(parts: list[Any], bill: dict[int, tuple[int, int]] | None) -> bool:
    """A car that has left keeps the count of its last receipt, which may have died with the relay."""
    if bill is None:
        print("There is no sure bill.")
        return False
    print_heading("streams", "cars", "billed to the byte", "above their count", "short of a last receipt",
                  "short otherwise", "below what was acknowledged", "gave up reporting", "bytes off")
    right = True
    for name, kinds in (("lasting", (0, 1)), ("ended", (2,))):
        cars = [car for part in parts for kind in kinds for car in part[kind]["usage"]]
        exact = above = receipts = short = lost = off = 0
        for car, up, down, saved_up, saved_down, holds in cars:
            billed_up, billed_down = bill.get(car, (0, 0))
            off += abs(billed_up - up) + abs(billed_down - down)
            if billed_up < saved_up or billed_down < saved_down:
                lost += 1
            elif (billed_up, billed_down) == (up, down):
                exact += 1
            elif billed_up > up or billed_down > down:
                above += 1
            elif name == "ended" and not holds:
                receipts += 1
            else:
                short += 1
        print_row(name, len(cars), exact, above, receipts, short, lost, sum(car[-1] for car in cars), off)
        right &= above == short == lost == 0
    return right


def await_catching_up(port: int) -> float:
    """Gives how long that took."""
    began = time.monotonic()
    while metric(port, "ledger_shards_caught_up") != SHARDS and time.monotonic() < began + PATIENCE_S:
        time.sleep(0.5)
    return time.monotonic() - began


def run(options: argparse.Namespace) -> bool:
    cores = sorted(os.sched_getaffinity(0))
    large = options.cores or len(cores) * 3 // 10
    first, second, rest = cores[-large:], cores[-2 * large:-large], cores[:-2 * large]
    if options.share_cores:
        second, rest = first, cores[:-large]
    if large < 1 or len(rest) < 2:
        raise SystemExit(f"relays on {large} cores leave too few of the {len(cores)} for their load")
    split = (len(rest) + 3) // 4
    places, for_load = [first, second, rest[:split]], rest[split:]
    relay = Relay("this", large, program=options.sidelink, settings=tuple(options.set))
    with ExitStack() as stack:
        folder = Path(stack.enter_context(run_folder(BUILD))) / "fleet"
        ports = free_ports(2 * SITES)
        [load] = loads(options, folder, 1, len(for_load))
        commands = make_metro(relay, folder, [f"127.0.0.1:{port}" for port in ports[:SITES]], ports[SITES:],
                              [load])
        pids = [stack.enter_context(process(each, folder, place)) for each, place in zip(commands, places)]
        time.sleep(0.5)
        generator = stack.enter_context(subprocess.Popen(pinned(load_command(load), for_load),
                                                         stdout=subprocess.PIPE))
        assert generator.stdout
        generator.stdout.readline()
        time.sleep(options.seconds / 6)
        os.kill(pids[1], signal.SIGKILL)
        time.sleep(options.seconds / 3)
        stack.enter_context(process(commands[1], folder, second))
        catching_up = await_catching_up(ports[SITES + 1])
        output = generator.stdout.read()
        if generator.wait() != 0:
            raise SystemExit("the load generator failed")
        parts = [json.loads(output)]
        await_saving(ports[SITES:SITES + 2])
        memory = memory_peak_mb(pids[0])
        os.kill(pids[0], signal.SIGKILL)
        bill = sure_bill(relay.program, folder)
    right = judge(parts, bill)
    print(f"\nThe survivor took {memory:.0f} MB. The other caught up {catching_up:.1f} s after its start.")
    return right


def prepare(options: argparse.Namespace) -> bool:
    folder = options.folder.resolve()
    parts = loads(options, folder, options.loads, options.threads)
    relay = Relay("this", 0, program=options.sidelink, settings=tuple(options.set))
    commands = make_metro(relay, folder, options.addresses, [HTTP_PORT] * SITES, parts)
    for command in commands + [load_command(part, LOAD) for part in parts]:
        print(shlex.join(command))
    return True


def judge(parts: list[Any], bill: dict[int, tuple[int, int]] | None) -> bool:
    print_seconds(parts)
    return all([judge_repairs(parts), judge_bill(parts, bill)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sidelink", type=lambda path: Path(path).resolve(), default=Relay.program)
    commands = parser.add_subparsers(required=True)
    running, preparing, judging = (commands.add_parser(name) for name in ("run", "prepare", "judge"))
    for each in (running, preparing):
        each.add_argument("--cars", type=int, default=40_000)
        each.add_argument("--cars-per-s", type=int, default=5_000, help="how fast they connect beforehand")
        each.add_argument("--seconds", type=float, default=30)
        each.add_argument("--seed", type=int, help="of the traffic (default: a new one)")
        each.add_argument("--set", nargs="+", default=[], metavar="LINE", help="for the large relays' files")
    running.add_argument("--cores", type=int, help="each large relay's (default: three tenths of ours)")
    running.add_argument("--share-cores", action="store_true", help="both get the same, on a small machine")
    running.set_defaults(work=run)
    preparing.add_argument("folder", type=Path)
    preparing.add_argument("addresses", nargs=SITES, metavar="IP:PORT", help="the ledger's own site is last")
    preparing.add_argument("--loads", type=int, default=1, help="machines that generate the load")
    preparing.add_argument("--threads", type=int, default=6, help="on each of those")
    preparing.set_defaults(work=prepare)
    judging.add_argument("folder", type=Path)
    judging.add_argument("outputs", nargs="+", type=Path)
    judging.set_defaults(work=lambda options: judge(
        [json.loads(each.read_text()) for each in options.outputs],
        sure_bill(options.sidelink, options.folder)))
    options = parser.parse_args()
    if not options.work(options):
        raise SystemExit("A repair or a bill was wrong, or a limit was missed.")


if __name__ == "__main__":
    main()
