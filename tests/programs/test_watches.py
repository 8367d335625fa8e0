"""Several outputs and several viewers of one car, and the end of a program that watches."""

import json
import select
import signal
import socket
import subprocess
import threading
import time

from fleet import GENERATED, SIDELINK, FleetTest, Member, free_port, until, watching
from known_bug import known_bug
from test_seen import CAMERA

ALONE = "[cellular]\nrepair = false\n"
ROAD = '[video]\nsource = "road"\nwidth = 320\nheight = 180\nbitrate_mbps = 1\nautostart = true\n'


def shown_on(car: Member) -> dict[str, int]:
    watches = car.api("GET", "status")["watching"]
    return {each["output"]: each["car"] for each in watches if not each["view_lost"]}


class Watches(FleetTest):
    def drive(self, leads: dict[Member, float]) -> None:
        ended, began = threading.Event(), time.monotonic()

        def give_fixes() -> None:
            while not ended.wait(0.2):
                for car, metres in leads.items():
                    north = (metres + 15 * (time.monotonic() - began)) / 111_000
                    fix = f'"latitude":{36 + north},"longitude":1,"heading":360,"speed":15,"accuracy":0.3'
                    car.call("PUT", "/v1/position", "{" + fix + "}")

        driver = threading.Thread(target=give_fixes)
        driver.start()
        self.addCleanup(driver.join)
        self.addCleanup(ended.set)

    def test_frames_are_due_from_when_a_paused_car_is_asked_to_watch(self) -> None:
        self.found_city(2)
        self.start_relays()
        self.loopback_car(1, GENERATED).start()
        ours = self.loopback_car(2, '[[outputs]]\nname = "dash"\n').start()
        until("car 1 is listed", lambda: ours.api("GET", "offers"))
        ours.send(signal.SIGSTOP)
        threading.Timer(2, ours.send, [signal.SIGCONT]).start()
        ours.api("PUT", "watching/1")
        ours.await_more("frames_shown_total", 30)
        ours.api("DELETE", "watching/1")

        def missed() -> int:
            rows = json.loads(self.sidelink("ledger", "--video", "--by", "car", "--format", "json"))["rows"]
            return sum(row["frames_missed"] for row in rows)

        until("the pause counts as missed frames", lambda: missed() >= 45)

    def test_the_car_ahead_may_also_be_watched_by_its_number(self) -> None:
        self.found_city(3)
        leader, _ = (self.loopback_car(number, ALONE + ROAD).start() for number in (1, 2))
        side = f'[[outputs]]\nname = "side"\nwatch = 2\nrtp = "127.0.0.1:{free_port()}"\n'
        ours = self.loopback_car(3, f'{ALONE}[[outputs]]\nname = "ahead"\nwatch = "ahead"\n{side}').start()
        self.drive({leader: 30, ours: 0})
        until("each output has its car", lambda: shown_on(ours) == {"ahead": 1, "side": 2})
        ours.api("PUT", "watching/1", output="side")
        until("both have the leader", lambda: shown_on(ours) == {"ahead": 1, "side": 1})
        self.assertEqual(leader.metric("receivers"), 1)
        self.assertEqual(ours.call("PUT", "/v1/watching/ahead", '{"output":"side"}')[0], 409)
        ours.api("DELETE", "watching/ahead")
        until("the other goes on", lambda: shown_on(ours) == {"side": 1})
        ours.api("PUT", "watching/ahead")
        until("both have the leader again", lambda: shown_on(ours) == {"ahead": 1, "side": 1})

    def test_a_second_output_that_waits_for_a_key_frame_does_not_stop_the_first(self) -> None:
        self.found_city(2)
        port = free_port()
        video = f'[video]\nrtp = "127.0.0.1:{port}"\ncapture_delay_ms = 1\nautostart = true\n'
        leader = self.loopback_car(1, f"{ALONE}{video}reencode = false\nrequire_reports = false").start()
        ours = self.loopback_car(2, f'{ALONE}{watching(1)}[[outputs]]\nname = "second"').start()
        self.drive({leader: 30, ours: 0})
        # It makes a key frame every 3 s, whoever asks.
        command = CAMERA.format(port=port).replace("-g 10", "-g 90").split()
        self.addCleanup(self.enterContext(subprocess.Popen(command, stdout=subprocess.DEVNULL)).kill)

        def only_the_first_has_video() -> bool:
            ours.call("DELETE", "/v1/watching/ahead")
            until("the first has video", lambda: "ahead" in shown_on(ours))
            ours.api("PUT", "watching/ahead", output="second")
            until("the second has that car", lambda: ours.api("GET", "status")["ahead"]["car"] == 1)
            time.sleep(0.5)
            return shown_on(ours) == {"ahead": 1}

        until("the first goes on while the second waits", only_the_first_has_video)

    def test_cars_that_cannot_show_the_video_leave_its_places_free_until_they_can(self) -> None:
        self.found_city(5)
        sender = self.loopback_car(1, ALONE + GENERATED + "bitrate_mbps = 1").start()
        refused = [
            self.loopback_car(number, f'{ALONE}{watching(1)}rtp = "127.0.0.1:{free_port()}"').start()
            for number in (2, 3, 4)
        ]
        for car in refused:
            until("it is refused", lambda: car.api("GET", "status")["watching"][0]["state"] == "refused")
        self.loopback_car(5, ALONE + watching(1)).start().await_more("frames_shown_total", 10)
        sender.stop()
        self.loopback_car(1, ALONE + ROAD).start()
        until("one of them has video", lambda: any(shown_on(car) for car in refused))


class Ends(FleetTest):
    def test_a_global_vehicle_closes_at_exit_while_no_relay_answers(self) -> None:
        self.found_city(2)
        self.loopback_car(2, watching(1)).start()
        car = self.loopback_car(1, GENERATED)
        command = [SIDELINK.with_name("global_vehicle"), car.config]
        with subprocess.Popen(command, stdin=subprocess.PIPE) as program:
            until("it is up", car.ready)
            until("it has spent bytes", lambda: car.metric("cellular_bytes_total") > 0)
        self.assertEqual(program.returncode, 0)

    def test_known_bug_a_killed_car_leaves_a_player_without_a_timer_its_last_road(self) -> None:
        self.found_city(2)
        self.loopback_car(1, ALONE + ROAD).start()
        player = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        player.bind(("127.0.0.1", 0))
        car = self.loopback_car(2, f'{ALONE}{watching(1)}rtp = "127.0.0.1:{player.getsockname()[1]}"').start()
        car.await_more("frames_shown_total", 10)
        car.stop(signal.SIGKILL)
        while select.select([player], [], [], 0)[0]:
            player.recv(2000)
        with known_bug():
            self.assertTrue(select.select([player], [], [], 1)[0], "nothing replaces the last road")
