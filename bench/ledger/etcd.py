"""Offers five etcd members on loopback the ledger's stream of updates, to weigh etcd as its store.

It flatters etcd: updates are blind puts, where the ledger needs the larger of two totals.
Needs Debian's etcd-server.
"""
import argparse
import base64
import contextlib
import http.client
import json
import multiprocessing
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from run_folder import run_folder  # noqa: E402

MEMBERS = 5
CLIENTS = 60  # one for each relay


def free_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        ports = [server.getsockname()[1] for server in servers]
    return ports


def put(connection: http.client.HTTPConnection, keys: list[bytes]) -> bool:
    value = base64.b64encode(os.urandom(8)).decode()
    puts = [{"requestPut": {"key": base64.b64encode(key).decode(), "value": value}} for key in keys]
    connection.request("POST", "/v3/kv/txn", json.dumps({"success": puts}))
    response = connection.getresponse()
    response.read()
    return response.status == 200


def client(number: int, port: int, rate: float, seconds: float) -> tuple[int, list[float]]:
    """Sends what has come due, every 15 ms at most. Gives the updates saved, and each batch's wait."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    began, sent, saved = time.monotonic(), 0, 0
    waits = []
    while (now := time.monotonic()) < began + seconds:
        count = min(int((now - began) * rate) - sent, 128)  # etcd's limit for one transaction
        # Each key is updated once a second, and replaced after five.
        keys = [b"%08d%08d%08d" % (i % int(rate), number, i // int(5 * rate))
                for i in range(sent, sent + count)]
        if keys and put(connection, keys):
            saved += count
            waits.append(time.monotonic() - (began + (sent + 1) / rate))
        sent += count
        time.sleep(max(0.0, now + 0.015 - time.monotonic()))
    return saved, waits


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def measure(folder: str, stack: contextlib.ExitStack, rate: float, seconds: float) -> None:
    ports = free_ports(2 * MEMBERS)
    urls = [f"http://127.0.0.1:{port}" for port in ports]
    cluster = ",".join(f"m{i}={urls[MEMBERS + i]}" for i in range(MEMBERS))
    members = []
    for i in range(MEMBERS):
        member = stack.enter_context(subprocess.Popen(
            ["etcd", f"--name=m{i}", f"--data-dir={folder}/{i}", f"--initial-cluster={cluster}",
             f"--listen-client-urls={urls[i]}", f"--advertise-client-urls={urls[i]}",
             f"--listen-peer-urls={urls[MEMBERS + i]}", f"--initial-advertise-peer-urls={urls[MEMBERS + i]}"],
            stderr=subprocess.DEVNULL))
        stack.callback(member.kill)
        members.append(member)
    time.sleep(4)  # for the election
    before = sum(cpu_seconds(member.pid) for member in members)
    with multiprocessing.Pool(CLIENTS) as pool:
        jobs = [(i, ports[i % MEMBERS], rate / CLIENTS, seconds) for i in range(CLIENTS)]
        results = pool.starmap(client, jobs, chunksize=1)
    cpu = sum(cpu_seconds(member.pid) for member in members) - before
    saved = sum(count for count, _ in results)
    waits = sorted(wait for _, batch in results for wait in batch)
    size = Path(folder, "0/member/snap/db").stat().st_size
    wait_p99 = waits[len(waits) * 99 // 100]
    print(f"offered {rate:.0f}/s, saved {saved / seconds:.0f}/s, p99 {1e3 * wait_p99:.0f} ms, "
          f"{100 * cpu / seconds / MEMBERS:.0f}% of a core a member, {size / saved:.0f} bytes an update")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, default=6667, help="updates a second; the city makes 80000")
    parser.add_argument("--seconds", type=float, default=15)
    arguments = parser.parse_args()
    with run_folder() as folder, contextlib.ExitStack() as stack:
        measure(folder, stack, arguments.rate, arguments.seconds)


if __name__ == "__main__":
    main()
