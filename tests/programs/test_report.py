"""report.html as its reader sees it."""

import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from browser import BrowserTest
from fleet import SIDELINK
from selenium.webdriver.common.by import By

BRIEF = "duration_s = 4\nconvoys = [{ count = 2, sites = [0] }]\n"
FAULTS = """
duration_s = 12
city = { sites = 3 }
convoys = [{ count = 1, handoff_every_s = [4, 5] }]
events = [
  { at_s = 2, do = "blackout", site = [0, 1, 2], for_s = 4, level = 0.05, car = 2 },
  { at_s = 3, do = "blackout", site = [0, 1, 2], for_s = 2, level = 0.9, car = 2 },
  { at_s = 7, do = "kill", site = [1], for_s = 2, disk = "empty" },
  { at_s = 10, do = "cut", site = [2], for_s = 1, from = "cars", one_way = true },
]
"""


class Report(BrowserTest):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (self.folder / "faults.toml").write_text(FAULTS)
        self.open_browser().set_window_size(1280, 720)

    def show(self, *words: str, expect: int = 0) -> None:
        done = subprocess.run([SIDELINK, *words], cwd=self.folder, capture_output=True, text=True)
        self.assertEqual(done.returncode, expect, done.stdout + done.stderr)
        self.browser.get((self.folder / "out/report.html").as_uri())
        self.assert_no_errors()

    def test_each_fault_has_a_row_and_a_sentence_of_its_own(self) -> None:
        self.show("sim", "faults.toml", "--out", "out")
        self.assertEqual(self.text("verdict"), "Every promise held")
        listed = self.text("fault-list").splitlines()
        self.assertEqual(listed[:4], [
            "2.0 to 6.0 s: the direct link loses 5%, for car 3 at every site.",
            "3.0 to 5.0 s: the direct link loses 90%, for car 3 at every site.",
            "7.0 to 9.0 s: the relay is killed, at site 1. Its disk is lost.",
            "10.0 to 11.0 s: the relay is cut off, at site 2. Nothing passes from it to cars."])
        self.assertRegex(listed[4], r"^Cars were handed off to another site \d+ times")
        rows = self.browser.execute_script(
            "return Chart.getChart('faults').data.datasets.map((set) => set.data.map((bar) => bar.y))")
        self.assertEqual([len(bars) for bars in rows[:3]], [1, 1, 1])
        self.assertEqual(len({bars[0] for bars in rows}), 5)
        sentences = "#promises th, #promises td:last-child, :is(#reasons, #groups) td:first-child"
        for width in self.widths():
            cells = self.browser.find_elements(By.CSS_SELECTOR, sentences)
            self.assertGreaterEqual(min(cell.size["width"] for cell in cells), 150, width)

    def test_misses_are_blamed_on_the_cost_the_time_or_the_lack_of_repair(self) -> None:
        (self.folder / "street.toml").write_text("duration_s = 20\nconvoys = [{ count = 10 }]\n")
        self.show("sim", "street.toml", "--out", "out")
        self.assertIn("A repair would have cost too much ", self.text("reasons"))
        self.assertIn("A repair would have come too late", self.text("reasons"))
        summary = json.loads((self.folder / "out/summary.json").read_text())
        smooth = float(self.tile("Smooth views")[0].rstrip("%")) / 100
        self.assertAlmostEqual(smooth, summary["frames"]["smooth_views_share"], delta=0.0051)
        self.assertIn(f"not needed, {self.text('groups').split()[-1]} were wasted", self.text("promises"))
        self.show("sim", "street.toml", "--out", "out", "--repair", "off")
        self.assertIn("cellular repair was off", self.text("reasons").splitlines()[1])
        self.assertNotIn("a repair", self.text("reasons").lower())

    def test_groups_and_stages_can_be_read_without_a_pointer(self) -> None:
        (self.folder / "busy.toml").write_text("duration_s = 5\nconvoys = [{ count = 2, channel = 2 }]\n")
        self.show("sim", "busy.toml", "--out", "out")
        self.assertRegex(self.text("groups"), r"0\. 2 × 4 cars at 4 Mbps, 2 to a channel .* \d\.\d\d \d+% ")
        self.assertRegex(self.text("stage-table"), r"until the first packet \d+\.\d ms")

    def test_a_broken_promise_is_plain_to_see(self) -> None:
        self.show("sim", "faults.toml", "--out", "out")
        run = self.folder / "out/run.json"
        run.write_text(json.dumps({**json.loads(run.read_text()), "budget_share": 0.001}))
        self.show("check", "out", expect=1)
        self.assertEqual(self.text("verdict"), "1 promise broken")
        self.assert_verdict_is_red()
        self.assertEqual(self.text("promises").count("✓ held"), 5)
        self.assertRegex(self.text("promises"), r"(?s)under 0.1% .*✗ broken \d+ time.*At \d+\.\d+ s")
        self.assertRegex(self.text("promises"), r"Broken \d+ times? \(window\)")

    def simulate(self, scenario: str, *options: str, expect: int = 0) -> Any:
        (self.folder / "scenario.toml").write_text(scenario)
        self.show("sim", "scenario.toml", "--out", "out", *options, expect=expect)
        return json.loads((self.folder / "out/summary.json").read_text())

    def tile(self, label: str) -> list[str]:
        lines = self.text("tiles").splitlines()
        self.assertIn(label, lines)
        return lines[lines.index(label) + 1:][:2]

    def test_nothing_reassures_beside_a_broken_promise(self) -> None:
        self.simulate("""
            duration_s = 8
            city = { sites = 3 }
            convoys = [{ count = 3, session_s = [3, 3], idle_s = [60, 60] }]
            events = [{ at_s = 7, do = "kill", site = [0, 1, 2], for_s = 1, disk = "empty" }]
            """, expect=1)
        self.assertRegex(self.text("promises"), r"counts none twice. ✗ broken [\d,]+ times\nBroken ")
        self.assertNotIn("independent count", self.text("promises"))
        again = subprocess.run([SIDELINK, "check", "out"], cwd=self.folder, capture_output=True, text=True)
        self.assertRegex(again.stdout, r"BROKEN  The ledger .*\n +Broken ")

    def test_with_no_repairs_the_direct_link_alone_missed_what_was_missed(self) -> None:
        self.simulate("""
            duration_s = 6
            video = { adaptive = true, built_in = true, capture_ms = 8, encode_ms = 6, decode_ms = 2.5 }
            convoys = [{ count = 12, channel = 12 }]
            """, "--repair", "off", "--direct-resend", "off")
        saved, note = self.tile("Frames saved")
        self.assertEqual((saved, note.split()[-1]), ("0", self.tile("Frames missed")[0]))

    def test_a_reduced_picture_counts_although_its_frame_is_not_small(self) -> None:
        frames = self.simulate("""
            duration_s = 8
            video = { adaptive = true, built_in = true }
            convoys = [{ count = 3, channel = 3 }]
            """)["frames"]
        reduced = float(self.tile("Reduced pictures")[0].rstrip("%")) / 100
        self.assertGreater(1 - frames["view_share"], frames["small_share"] + 0.1)
        self.assertGreaterEqual(reduced, 1 - frames["view_share"])
        self.assertNotIn("resolution", self.tile("Small frames")[1])

    def test_a_power_cut_is_told_from_a_kill(self) -> None:
        self.simulate("""
            duration_s = 6
            city = { sites = 3 }
            convoys = [{ count = 1 }]
            events = [{ at_s = 1, do = "kill", site = 0, for_s = 1 },
                      { at_s = 4, do = "kill", site = [0, 1, 2], for_s = 1, disk = "power_loss" }]
            """)
        self.assertEqual(self.text("fault-list").splitlines(), [
            "1.0 to 2.0 s: the relay is killed, at site 0. Its disk keeps all that was synced.",
            "4.0 to 5.0 s: the relay loses power, at every site. Its disk loses all that was not synced."])

    def test_every_fault_is_listed_once_with_its_own_times(self) -> None:
        self.simulate("""
            duration_s = 14
            city = { sites = 5 }
            convoys = [{ count = 1, sites = [0] }, { count = 1, sites = [0] }]
            events = [{ at_s = 1, do = "relay_clock_step", site = 0, ms = 60000 },
                      { at_s = 2, do = "clock_step", convoy = 0, car = 1, ms = 500 },
                      { at_s = 3, do = "detour", convoy = 0, car = 2, for_s = 1 },
                      { at_s = 4, do = "replace", site = 1, for_s = 2 },
                      { at_s = 7, do = "twin", site = 1, for_s = 3 },
                      { at_s = 11, do = "retire", site = 4 },
                      { at_s = 13, do = "blackout", site = 0, group = 1, for_s = 4 }]
            """)
        self.assertEqual(self.text("fault-list").splitlines()[:7], [
            "At 1.0 s: the relay's clock jumps, at site 0. It moves forward by 60 s.",
            "At 2.0 s: the car's clock jumps, in car 2.",
            "3.0 to 4.0 s: the car strays to another site, in car 3.",
            "4.0 to 6.0 s: a machine with an empty disk replaces the relay, at site 1.",
            "7.0 to 10.0 s: a second machine takes turns with the relay, at site 1.",
            "From 11.0 s on: the site is retired, at site 4.",
            "From 13.0 s on: the direct link loses 100%, at site 0. It hits only group 1."])

    def test_faults_at_one_time_and_place_keep_their_own_groups(self) -> None:
        self.simulate("""
            duration_s = 4
            convoys = [{ count = 1, sites = [0] }, { count = 1, sites = [0] }]
            events = [{ at_s = 1, do = "blackout", site = 0, group = 0, for_s = 1, level = 0.5 },
                      { at_s = 1, do = "blackout", site = 0, group = 1, for_s = 1, level = 0.2 },
                      { at_s = 1, do = "pause", site = 0, for_s = 1 }]
            """)
        lines = self.text("fault-list").splitlines()
        self.assertEqual(sorted(line.partition(": the ")[2] for line in lines), [
            "direct link loses 20%, at site 0. It hits only group 1.",
            "direct link loses 50%, at site 0. It hits only group 0.",
            "relay is frozen, at site 0."])

    def test_a_blackout_of_one_car_is_given_to_no_other(self) -> None:
        self.simulate("""
            duration_s = 4
            convoys = [{ count = 1, sites = [0] }]
            events = [{ at_s = 1, do = "blackout", site = 0, car = 1, for_s = 1, level = 0.5 },
                      { at_s = 1, do = "blackout", site = 0, car = 2, for_s = 1, level = 0.5 },
                      { at_s = 1, do = "blackout", site = 0, for_s = 1, level = 0.2 }]
            """)
        lines = self.text("fault-list").splitlines()
        self.assertEqual(sorted(line.partition(" loses ")[2] for line in lines),
                         ["20%, at site 0.", "50%, for car 2 at site 0.", "50%, for car 3 at site 0."])

    def test_a_slew_a_radio_of_slots_and_the_last_of_many_faults_are_named(self) -> None:
        pauses = ", ".join(f'{{ at_s = {2 + n / 10}, do = "pause", site = 0, for_s = 0.01 }}'
                           for n in range(40))
        self.simulate(f"""
            duration_s = 7
            convoys = [{{ count = 1, sites = [0], channel = 1, direct = {{ nr_v2x = {{}} }} }}]
            events = [{{ at_s = 1, do = "clock_step", convoy = 0, car = 1, ms = 5, for_s = 2 }}, {pauses}]
            """)
        self.assertIn("on C-V2X", self.text("setting"))
        self.browser.find_element(By.CSS_SELECTOR, "#fault-list summary").click()
        lines = self.text("fault-list").splitlines()
        self.assertEqual([lines[0], lines[-1]], ["1.0 to 3.0 s: the car's clock is slewed, in car 2.",
                                                 "5.900 to 5.910 s: the relay is frozen, at site 0."])

    def test_a_promise_names_the_waits_for_a_channel_that_it_counts(self) -> None:
        self.simulate(BRIEF)
        self.assertRegex(self.text("promises"), "turn on the radio channel. If a relay fails")

    def test_the_ideal_is_no_worse_than_a_run_with_resends(self) -> None:
        self.simulate(BRIEF, "--direct-resend", "on", "--duration", "60")
        _, run, ideal, _ = self.browser.execute_script(
            "return Chart.getChart('ceiling').data.datasets[0].data")
        self.assertLessEqual(ideal, run)

    def test_groups_say_whether_they_resend_and_what_that_saved(self) -> None:
        two = "duration_s = 4\nconvoys = [{ count = 2, cellular_alone = true }, { count = 2 }]"
        self.assertGreater(self.simulate(two, "--direct-resend", "on")["frames"]["resent"], 0)
        self.assertIn("Saved by a resend", self.text("groups"))
        self.assertEqual(self.text("groups").count("without resends"), 1)
        self.assertIn("in some groups", self.text("setting"))

    def test_frames_that_never_came_have_no_figures(self) -> None:
        self.simulate(BRIEF + 'events = [{ at_s = 0, do = "blackout", site = 0 }]')
        self.assertEqual(self.tile("First frame in"), ["none", "6 of 6 viewers never had one"])
        self.assertEqual(self.text("age-note"), "No frame was shown.")
        self.assertIn("had not joined", self.text("reasons"))
        self.simulate(BRIEF + 'events = [{ at_s = 0, do = "blackout", site = 0, car = 1 }]')
        self.assertEqual(self.tile("First frame in")[1], "or more: 2 of 6 viewers never had one")
