"""Real relays that are replaced, doubled, cut off or missing, and what the ledger says meanwhile."""

import json
import re
import signal
import socket
import subprocess
import time

from fleet import SIDELINK, free_port, until
from replica_city import ReplicaCity


class ReplicaTest(ReplicaCity):
    def test_a_replaced_process_that_wakes_is_not_believed_until_it_has_caught_up(self) -> None:
        self.found(5)
        old, moved = self.relays[0], f"127.0.0.1:{free_port()}"
        self.frozen = old
        old.send(signal.SIGSTOP)
        self.rewire(moved=moved)
        self.relays[0] = self.relay(0, "replacement").start()
        self.await_ready(self.relays)
        self.rewire(cut={3, 4}, moved=moved)
        cars = self.start_cars()
        until("the cars are billed", lambda: (self.total({3, 4}, moved) or 0) > 5000)
        for car in cars:
            car.stop()
        total = self.total({3, 4}, moved)
        self.relays[0].stop(signal.SIGKILL)

        self.relays[0], self.frozen = old, None
        old.send(signal.SIGCONT)
        self.assertIsNone(self.total(without={1, 2}))
        self.rewire()
        until("it says so", lambda: "another process has run as site 0" in old.log.read_text())
        self.assertGreaterEqual(until("the ledger is sure", lambda: self.total(without={1, 2})), total)
        self.assertEqual(old.metric("ledger_superseded_total"), 1)

    def test_twins_are_named_in_the_log_the_status_and_the_metrics(self) -> None:
        self.found(3)
        elsewhere = f"127.0.0.1:{free_port()}"
        twin = self.relay(0, "twin", f'listen = "{elsewhere}"\nquery_listen = "{elsewhere}"').start()
        alarm = "two live relays have the identity of site 0"
        until("a peer logs it", lambda: alarm in self.relays[1].log.read_text())
        self.assertEqual(self.relays[1].metric('twins{site="0"}'), 1)
        status = self.sidelink("status", expect=1)
        for words in (f"site 0: {alarm}", elsewhere, self.addresses[0]):
            self.assertIn(words, status)
        twin.stop(signal.SIGKILL)
        until("the alarm has ended", lambda: alarm not in self.status())

    def test_a_total_that_only_a_cut_off_relay_held_outlives_that_relay(self) -> None:
        self.found(3)
        cars = self.start_cars()
        until("the cars are billed", self.total)
        self.rewire(cut={0, 1, 2})
        time.sleep(3)
        for car in cars:
            car.stop(signal.SIGKILL)
        first = self.total(without={2}, only=["--site", "1"])
        self.relays[1].stop(signal.SIGKILL)
        second = self.total(only=["--site", "1"])
        assert first and second
        self.assertGreaterEqual(second, first)

    def restart_all_but_the_last(self, sites: int) -> int:
        self.found(sites)
        cars = self.start_cars()
        total: int = until("the cars are billed", self.total)
        for member in cars + self.relays:
            member.stop(signal.SIGKILL)
        for relay in self.relays[:-1]:
            relay.start()
        return total

    def test_four_relays_recover_alone_without_one(self) -> None:
        total = self.restart_all_but_the_last(4)
        self.assertGreaterEqual(until("the ledger is sure", self.total), total)

    def test_five_relays_name_the_missing_one_and_the_command_that_does_without_it(self) -> None:
        total = self.restart_all_but_the_last(5)
        advice = until("status advises", lambda: re.search(r"^  sidelink (.*)$", self.status(), re.M))
        self.assertIn("cannot be sure without site 4", advice.string)
        self.assertIsNone(self.total())
        self.assertIn("site 3 is running", self.sidelink("recover", "--without", "3", expect=2))
        self.assertIn("has no site 9", self.sidelink("recover", "--without", "9", expect=2))
        self.sidelink(*advice[1].split())
        self.assertGreaterEqual(self.total() or 0, total)
        self.await_ready([self.relays[4].start()])
        self.sidelink("status")

    def test_the_lab_runs_a_replacement_and_a_twin_as_real_processes(self) -> None:
        self.folder.mkdir()
        (self.folder / "second.toml").write_text(
            "duration_s = 12\ncity.sites = 5\nconvoys = [{count = 1, sites = [1]}]\n"
            'events = [{at_s = 1, do = "replace", site = 0, for_s = 2},\n'
            '          {at_s = 5, do = "twin", site = 2, for_s = 3}]\n'
        )
        subprocess.run([SIDELINK, "run", "second.toml", "--out", "out"], cwd=self.folder, timeout=120)
        summary = json.loads((self.folder / "out/summary.json").read_text())
        self.assertEqual(summary["violations"]["ledger"], 0)
        counters = json.loads((self.folder / "out/counters.json").read_text())
        self.assertGreaterEqual(counters["relay.ledger_superseded"], 2)

    def test_idle_connections_to_the_query_port_keep_nobody_out(self) -> None:
        self.found(3)
        host, port = self.addresses[0].split(":")
        for _ in range(300):
            self.enterContext(socket.create_connection((host, int(port))))
        self.sidelink("status")
