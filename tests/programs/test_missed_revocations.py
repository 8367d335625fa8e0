"""A relay lacks the newest revocations. No delivery can reach it, so it knows only what it asks."""

import re
import shutil
import signal
import socket
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fleet import SIDELINK, free_port, is_sanitized, until
from homes import CITY, HomesTest
from known_bug import known_bug

CUT_ATTACH = bytes([0x88]) + bytes(8)  # it goes where a car's would


def open_udp_sockets() -> str:
    return "".join(table.read_text() for table in Path("/proc/net").glob("udp*"))


class MissedRevocations(HomesTest):
    car_count = 2

    def setUp(self) -> None:
        super().setUp()
        self.relay, *self.peers = self.relays
        self.data = self.home(self.relay) / "data"
        self.port = f"127.0.0.1:{free_port()}"
        self.thief = self.folder.with_name("thief")
        self.thief.mkdir()
        shutil.copy(self.folder / "operator-1.key", self.thief)
        city = (self.folder / CITY).read_text()
        (self.thief / CITY).write_text(re.sub(r'query = ".*"', f'query = "{self.port}"', city, count=1))
        for relay in self.relays:
            relay.start()
        until("the relays are ready", lambda: all(relay.ready() for relay in self.relays))
        self.relay.config.write_text(f'query_listen = "{self.port}"\n{self.relay.config.read_text()}')

    def revoke(self, apply_exits: int) -> None:
        self.sidelink("revoke", "operator", "1")
        self.sidelink("revoke", "car", "1")
        self.sidelink("apply", expect=apply_exits)

    def answers_the_thief(self) -> bool:
        said = subprocess.run([SIDELINK, "status"], cwd=self.thief, capture_output=True, text=True).stdout
        return bool(re.search(r"\n +0 +(not )?ready", said))

    def test_one_that_was_down_admits_no_revoked_car_or_operator(self) -> None:
        self.relay.stop()
        self.revoke(apply_exits=1)
        self.relay.start()
        self.assertFalse(self.answers_the_thief())
        for peer in self.peers:
            peer.stop(signal.SIGKILL)
        for car in self.cars:
            car.start()
        counts = ("attaches_total", "unauthentic_total")
        until("the stolen car tries it", lambda: any(map(self.relay.metric, counts)))
        self.assertEqual(self.relay.metric("attaches_total"), 0)

    def test_an_old_disk_learns_from_the_one_peer_that_answers_and_keeps_that(self) -> None:
        old = self.data.with_name("old")
        self.relay.send(signal.SIGSTOP)
        shutil.copytree(self.data, old)
        self.relay.send(signal.SIGCONT)
        self.revoke(apply_exits=0)
        self.relay.stop()
        shutil.rmtree(self.data)
        old.rename(self.data)
        for peer in self.peers:
            peer.send(signal.SIGSTOP)
            self.relay.start()
            self.assertFalse(self.answers_the_thief())
            self.assertEqual(self.relay.stop(), 0)

    def test_an_empty_disk_learns_though_its_files_are_from_before_a_rotation(self) -> None:
        self.sidelink("rotate", "fleet")
        self.sidelink("renew", "--days", "200")
        self.sidelink("apply")
        self.sidelink("rotate", "fleet", "--finish")
        self.sidelink("apply")
        self.relay.stop()
        shutil.rmtree(self.data)
        self.relay.start()
        self.assertFalse(self.answers_the_thief())

    def test_one_whose_peers_were_slow_as_it_started_goes_on_asking(self) -> None:
        self.relay.stop()
        self.revoke(apply_exits=1)
        for peer in self.peers:
            peer.send(signal.SIGSTOP)
        self.relay.start()
        self.peers[0].send(signal.SIGCONT)
        self.await_the_thiefs_refusal()

    def await_the_thiefs_refusal(self) -> None:
        until("the thief is refused", lambda: not self.answers_the_thief())
        until("the log says why", lambda: "more records of revocations" in self.relay.log.read_text())

    def test_one_that_was_paused_fetches_the_revocation_of_an_older_folder(self) -> None:
        backup = self.folder.with_name("backup")
        shutil.copytree(self.folder, backup, ignore=shutil.ignore_patterns("data"))
        self.sidelink("revoke", "car", "2")
        self.sidelink("apply")
        self.relay.stop()
        self.relay.start()
        until("the key works", self.answers_the_thief)
        self.relay.send(signal.SIGSTOP)
        self.folder = backup
        self.revoke(apply_exits=2)
        self.relay.send(signal.SIGCONT)
        self.await_the_thiefs_refusal()

    def test_a_relay_that_wakes_asks_its_peers_before_it_admits_an_operator(self) -> None:
        self.sidelink("apply")
        self.relay.stop()
        self.relay.start()
        connected = f":{int(self.port.split(':')[1]):04X} 01 "

        def thief_is_first() -> bool:
            self.relay.send(signal.SIGSTOP)
            shutil.copy(self.folder / "operator-1.key", self.thief)
            self.revoke(apply_exits=1)
            self.sidelink("enrol", "operator", "1")
            with ThreadPoolExecutor() as pool:
                answered = pool.submit(self.answers_the_thief)
                until("the thief waits", lambda: connected in Path("/proc/net/tcp").read_text())
                self.relay.send(signal.SIGCONT)
                return answered.result()

        self.assertFalse(any(thief_is_first() for _ in range(8)))

    def test_a_relay_that_wakes_holds_its_cars_while_it_asks_silent_peers(self) -> None:
        for peer in self.peers:
            peer.send(signal.SIGSTOP)
        config = self.relay.config.read_text()
        for workers in 0, 2:
            self.relay.stop(signal.SIGKILL)
            self.relay.config.write_text(f"workers = {workers}\n{config}")
            self.relay.start()
            self.relay.send(signal.SIGSTOP)
            time.sleep(1.1)
            with socket.socket(type=socket.SOCK_DGRAM) as stranger:
                stranger.sendto(CUT_ATTACH, self.cars_address())
            woke = time.monotonic()
            self.relay.send(signal.SIGCONT)
            until("it reads what has come", lambda: self.relay.metric("malformed_total"))
            self.assertGreater(time.monotonic() - woke, 0.5)

    def cars_address(self) -> tuple[str, int]:
        host, port = tomllib.loads((self.folder / CITY).read_text())["sites"][0]["address"].split(":")
        return host, int(port)

    def test_one_that_no_file_reached_learns_from_peers_in_a_fleet_that_only_copies(self) -> None:
        self.relay.stop()
        self.relay.start()
        self.sidelink("revoke", "operator", "1")
        shutil.copy(self.folder / CITY, self.home(self.peers[0]))
        self.peers[0].reload()
        self.await_the_thiefs_refusal()

    def test_one_that_no_peer_answers_writes_sites_off_only_after_an_apply(self) -> None:
        for relay in self.relays:
            relay.stop()
        shutil.rmtree(self.data)
        self.relay.config.write_text(self.relay.config.read_text().split("\n", 1)[1])
        self.relay.start()
        recover = (SIDELINK, "recover", "--without", "1", "2", "--accept-loss", "--wait", "20")
        until("it misses its peers", lambda: self.relay.metric("ledger_sites_missing") == 2)
        refused = subprocess.run(recover, cwd=self.folder, capture_output=True, text=True)
        self.assertNotEqual(refused.returncode, 0)
        self.assertIn("whether this key has been revoked", refused.stdout + refused.stderr)
        self.sidelink("apply", expect=1)
        self.sidelink(*recover[1:])

    def test_cars_are_back_within_2_s_though_no_peer_answers(self) -> None:
        for car in self.cars:
            car.start()
        until("the viewer has a seat", lambda: self.relay.metric("seats_total"))
        self.cars[1].await_more("frames_received_total", 60)
        for peer in self.peers:
            peer.send(signal.SIGSTOP)
        self.relay.stop(signal.SIGKILL)
        # The time runs from when it has its port. A sanitized program takes up to a second just to load.
        bound = f":{self.cars_address()[1]:04X} "
        with ThreadPoolExecutor() as pool:
            started = pool.submit(self.relay.start)
            spawned = began = time.monotonic()
            while not started.done() and bound not in open_udp_sockets():
                began = time.monotonic()
                time.sleep(0.01)
            self.assertFalse(started.done())
            started.result()
        until("it has one again", lambda: self.relay.metric("seats_total"))
        self.assertLess(time.monotonic() - began, 1.9)
        if not is_sanitized():
            self.assertLess(time.monotonic() - spawned, 2)

    def test_known_bug_a_relay_that_no_peer_answers_admits_those_whose_revocation_it_missed(self) -> None:
        self.relay.stop()
        self.revoke(apply_exits=1)
        for peer in self.peers:
            peer.send(signal.SIGSTOP)
        self.relay.start()
        answered = self.answers_the_thief()
        with known_bug():
            self.assertFalse(answered)
        until("it says so", lambda: "no other relay answers" in self.relay.log.read_text())
