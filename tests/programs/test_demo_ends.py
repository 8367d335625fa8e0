"""What the demo's page says as the demo ends, and when another takes its port."""

from demo_rig import DemoRig
from fleet import free_port, until
from selenium.webdriver.common.by import By


class DemoEnds(DemoRig):
    def setUp(self) -> None:
        super().setUp()
        self.port = str(free_port())
        self.open_browser()
        self.start_on_the_port()
        self.browser.get(f"http://{self.address}/")
        until("the page is live", lambda: "Live" in self.text("verdict"))

    def start_on_the_port(self) -> None:
        self.start("--duration", "100", "--port", self.port)

    def press(self, button: str) -> None:
        self.browser.find_element(By.ID, button).click()

    def test_the_final_bill_stays_and_an_old_link_opens_its_own_report(self) -> None:
        until("the ledger is shown", lambda: "Car 4" in self.text("ledger"))
        self.press("finish")
        summary = self.end()
        ledger = summary["ledger"]
        billed = summary["cellular"]["bytes"] + ledger["over_bytes"]
        billed -= ledger["short_bytes"] + ledger["set_aside_bytes"]
        for _ in range(2):
            until("the verdict shows", lambda: "PASS" in self.text("result"))
            self.assertIn("The final bill", self.text("ledger-note"))
            self.assertEqual(self.text("ledger").split()[-1], f"{(billed + 500) // 1000:,}")
            self.browser.refresh()

        link = self.browser.find_element(By.ID, "report")
        until("the link is to the kept copy", lambda: str(link.get_attribute("href")).startswith("http"))
        report = link.get_attribute("href")
        self.start_on_the_port()
        self.browser.switch_to.new_window("tab")
        self.browser.get(f"http://{self.address}/")
        until("the second demo is live", lambda: "Live" in self.text("verdict"))
        self.browser.get(report)
        self.assertIn("sidelink report", self.browser.title)
        self.assertIn(f"of {summary['frames']['due']:,} frames", self.text("outcome"))

    def test_the_page_gives_the_spend_of_the_stream_that_is_nearest_its_cap(self) -> None:
        until("the spend is shown", lambda: "over cellular in the last 10 s" in self.text("spend-note"))
        until("it has spent", lambda: " sent 0 kB" not in self.text("spend-note"))
        self.assertRegex(self.text("spend-note"), r"^The stream nearest its cap .*: \d+\.\d% of its video")
        self.press("finish")
        self.end()

    def test_a_double_click_kills_one_relay_and_the_verdict_fits_a_phone(self) -> None:
        self.browser.execute_script("for (const _ of [1, 2]) byId('kill').click()")
        until("the relay is down", lambda: "● down" in self.text("relays"))
        kills = [fault["at_s"] for fault in self.figures()["faults"] if "killed" in fault["what"]]
        self.assertEqual([at_s for at_s in kills if at_s < kills[0] + 0.2], kills[:1])
        until("the tour's burst has begun", lambda: self.figures()["now_s"] > 3)
        self.press("finish")
        self.end()
        self.assertRegex(self.text("words"), r"resends saved \d")
        for width in self.widths():
            sizes = "return [...byId('words').children].map((line) => getComputedStyle(line).fontSize)"
            least = min(float(size[:-2]) for size in self.browser.execute_script(sizes))
            self.assertGreaterEqual(least, 13, width)

    def test_every_tab_knows_whether_this_demo_is_finishing(self) -> None:
        first = self.browser.current_window_handle
        self.press("kill")
        until("the relay is down, which holds up the end", lambda: "● down" in self.text("relays"))
        self.press("finish")
        self.browser.switch_to.new_window("tab")
        self.browser.get(f"http://{self.address}/")
        first_words = until("the new tab has heard", lambda: self.text("verdict").replace("Starting", ""))
        self.assertNotIn("Live", first_words)

        self.demo.terminate()
        self.demo.wait()
        self.browser.switch_to.window(first)
        until("the page has noticed", lambda: "not running" in self.text("verdict"))
        self.start_on_the_port()
        until("the old tab is live again", lambda: "Live" in self.text("verdict"))
        self.assertTrue(self.browser.find_element(By.ID, "finish").is_enabled())
