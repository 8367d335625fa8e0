"""Convoys on hosts of their own, checked against what a carrier would bill."""

import json
import signal
import time
from pathlib import Path

from fleet import GENERATED, Member, until, watching
from namespaces import LOSS_PERCENT, NamespaceTest


def end_to_end(traces: list[Path]) -> str:
    """One direct trace that plays these in turn. The last row of each gives only its length."""
    rows, start = ["time_ms,loss"], 0.0
    for trace in traces:
        *body, (length, _) = (line.split(",") for line in trace.read_text().split()[1:])
        rows += [f"{start + float(at):.3f},{loss}" for at, loss in body]
        start += float(length)
    return "\n".join([*rows, f"{start:.3f},0\n"])


class Namespaces(NamespaceTest):
    def check_bill(self, cars: list[Member]) -> None:
        for car in reversed(cars[1:]):
            self.assertEqual(car.stop(), 0)
        video = cars[0].metric("stream_bytes_total")
        self.assertEqual(cars[0].stop(), 0)
        carried = self.carried()
        self.assertLess(carried, 0.08 * video)
        until("the ledger matches the carrier", lambda: abs(self.billed() - carried) <= 0.001 * carried)
        print(f"video {video:.0f}, carried {carried}, billed {self.billed()}")

    def check_convoy(self, ipv6: bool) -> None:
        self.build_city(ipv6)
        cars = [self.car(1, GENERATED)] + [
            self.car(number, watching(1), f'record = "drive-{number}"') for number in (2, 3, 4)
        ]
        cars[3].await_more("frames_received_total", 200)
        for car in cars[1:]:
            repaired, missed = car.metric("frames_repaired_total"), car.metric("frames_incomplete_total")
            print(f"{car.name}: repaired {repaired:.0f}, missed {missed:.0f}")
            self.assertGreater(repaired, 5)
            self.assertGreater(repaired, missed)
        # One transmission serves all three.
        on_air = cars[0].metric('payload_bytes_total{link="direct",direction="out"}')
        self.assertLess(on_air, 1.2 * cars[0].metric("stream_bytes_total"))
        self.check_bill(cars)
        self.check_recording(self.folder / "drive-2")

    def check_recording(self, folder: Path) -> None:
        traces, (cellular,) = sorted(folder.glob("*-direct-*.csv")), folder.glob("*-cellular.csv")
        # A sender that is held up for 200 ms begins a new stream, and each stream has a trace.
        streams = self.sidelink("ledger", "--format", "csv", "--car", "2", "--by", "stream").splitlines()[1:]
        self.assertIn(len(traces), range(1, len(streams) + 1))
        direct = self.folder / "direct.csv"
        direct.write_text(end_to_end(traces))
        scenario = self.folder / "replay.toml"
        scenario.write_text(
            f"duration_s = 6\n[[convoys]]\ncount = 2\n"
            f'[direct]\ntraces = ["{direct}"]\n[cellular]\ntraces = ["{cellular}"]\n'
        )
        self.sidelink("sim", str(scenario), "--out", "replay")
        loss = json.loads((self.folder / "replay/summary.json").read_text())["direct"]["loss"]
        self.assertAlmostEqual(loss * 100, LOSS_PERCENT, delta=0.8)

    def test_convoy_over_ipv4(self) -> None:
        self.check_convoy(ipv6=False)

    def test_convoy_over_ipv6(self) -> None:
        self.check_convoy(ipv6=True)

    def test_a_dead_modem_is_not_billed_and_stops_no_video(self) -> None:
        self.build_city(ipv6=True)
        self.car(1, GENERATED)
        receiver = self.car(2, watching(1))
        receiver.await_more("frames_repaired_total", 3)
        self.shell(self.hub, "ip link set cell2 down")
        until("the car knows", lambda: not receiver.api("GET", "status")["modem_up"])
        counted = receiver.metric("cellular_bytes_total")
        receiver.await_more("frames_received_total", 45)
        self.assertEqual(receiver.metric("cellular_bytes_total"), counted)
        self.shell(self.hub, "ip link set cell2 up; ip address replace fd53:2::1/64 dev cell2")
        receiver.await_more("frames_repaired_total", 3)

    def test_a_radio_and_a_modem_that_are_reset_come_back(self) -> None:
        self.build_city(ipv6=True)
        cars = [self.car(1, GENERATED), self.car(2, watching(1))]
        for number, car in enumerate(cars, 1):
            cars[1].await_more("frames_repaired_total", 1)
            self.shell(car.prefix, "ip link delete radio0; ip link delete modem0; nft flush ruleset")
            until("the car knows", lambda: not car.ready())
            self.plug_in(car.prefix, number)
            cars[1].await_more("frames_repaired_total", 3)

    def test_a_rolling_restart_loses_nothing(self) -> None:
        self.build_city(ipv6=False)
        cars = [self.car(1, GENERATED), self.car(2, watching(1)), self.car(3, watching(1))]
        for site, relay in enumerate(self.relays):
            cars[1].await_more("frames_repaired_total", 3)
            began = time.monotonic()
            self.assertEqual(relay.stop(signal.SIGTERM), 0)
            print(f"{relay.name} handed over in {time.monotonic() - began:.2f} s")
            self.assertNotIn("no other relay took over", relay.log.read_text())
            for car in cars:
                self.assertNotEqual(car.api("GET", "status")["relay"], site)
            cars[2].await_more("frames_repaired_total", 3)
            until(f"{relay.name} is ready again", relay.start().ready)
        self.check_bill(cars)
