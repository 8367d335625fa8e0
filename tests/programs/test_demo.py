"""`sidelink demo` as a visitor meets it: alone, and with its page open in headless Chromium."""

import http.server
import json
import subprocess
import threading
import time
from typing import Any

from demo_rig import DemoRig
from fleet import SIDELINK, until
from selenium.webdriver.common.by import By

# The colour at a point of a view's sky.
SKY = "return [...document.querySelector(arguments[0]).getContext('2d').getImageData(320, 8, 1, 1).data]"

# The corner is fetched only while it is in sight, and the tables above it grow.
VIOLET = """
byId("round").scrollIntoView();
const pen = document.querySelector("#round canvas").getContext("2d");
const [red, green, blue] = pen.getImageData(2, 2, 1, 1).data;
return blue > 2 * green && red > 1.5 * green;
"""
# Where the buttons are, and how far they reach below the first picture: in calm, and amid faults.
PLACES = """
return [[], ["direct link loses 5%", "direct link loses 90%", "handoff", "relay 0 is killed"]].map((news) => {
  showNews(news);
  const view = {missed: 2000 * news.length, lost: false};
  showViews({frames: 9000, direct: view, repaired: view, both: view}, true);
  byId("warning").hidden = news.length === 0;
  const boxes = buttons.map((button) => button.getBoundingClientRect());
  return {buttons: boxes.map((box) => [box.x, box.y + scrollY]),
          reach: boxes.at(-1).bottom - byId("camera").getBoundingClientRect().top};
});
"""


class DemoTest(DemoRig):
    def test_ends_by_itself_and_leaves_the_video(self) -> None:
        self.start("--duration", "4")
        self.assertIn(self.end()["run"]["duration_s"], (4, 5))
        probe = "ffprobe -v error -show_entries stream=width,nb_frames -of json".split()
        video = json.loads(subprocess.check_output([*probe, self.folder / "side-by-side.mp4"]))["streams"][0]
        self.assertGreater(video["width"], 3 * 640)
        self.assertGreater(int(video["nb_frames"]), 30)
        corner = json.loads(subprocess.check_output([*probe, self.folder / "corner.mp4"]))["streams"][0]
        self.assertGreater(int(corner["nb_frames"]), 30)

    def test_watching_cannot_keep_it_going_for_ever(self) -> None:
        self.start("--duration", "3", "--watched", "6")
        while self.figures()["now_s"] < 8:
            self.call("PUT", "/watching/test")
            time.sleep(0.2)
        self.assertEqual(self.call("PUT", "/buttons/kill")[0], 409)
        self.assertEqual(self.end()["run"]["duration_s"], 6)

    def test_a_file_that_is_no_clip_is_refused_by_name(self) -> None:
        (self.folder / "notes.mp4").write_text("no video")
        for clip in (self.folder / "notes.mp4", self.folder / "absent.mp4"):
            result = subprocess.run([SIDELINK, "demo", "--clip", clip], capture_output=True, text=True)
            self.assertEqual(result.returncode, 2)
            self.assertIn(clip.name, result.stderr)

    def test_the_page_shows_the_run_and_its_buttons_reach_the_checker(self) -> None:
        browser = self.open_browser()
        self.start("--duration", "8")
        browser.get(f"http://{self.address}/")
        text = self.text

        def colour(view: str) -> Any:
            return browser.execute_script(SKY, f"#{view} canvas")

        def shows_lost() -> bool:
            red, green, _, _ = colour("direct")
            return bool(red > 1.6 * green) and "view lost" in text("direct")

        for view in ("camera", "direct", "repaired", "both"):
            until(f"{view} shows the sky", lambda: colour(view)[2] > 150)
        until("the corner view has its violet border", lambda: browser.execute_script(VIOLET))
        browser.execute_script("scrollTo(0, 0)")
        until("the ledger is shown", lambda: "Car 4" in text("ledger"))
        for width in self.widths():
            calm, troubled = browser.execute_script(PLACES)
            self.assertEqual(calm, troubled, width)
            self.assertLess(calm["reach"], 560, width)
        until("the tour is over, which only watching allows", lambda: self.figures()["now_s"] > 19)

        browser.find_element(By.ID, "handoff").click()
        until("the convoy is at site 2", lambda: "Relay 2\nthe convoy's site" in text("relays"))
        # Of the eleven, only the car that is parked near the corner is in no stream.
        until("its cars have followed", lambda: self.figures()["relays"][2]["cars"] == 10)
        browser.find_element(By.ID, "kill").click()
        until("the relay is down", lambda: "the convoy's site\n● down" in text("relays").replace(" ●", "\n●"))
        browser.find_element(By.ID, "burst").click()
        until("the direct view is lost", shows_lost)
        named = {fault["what"] for fault in self.figures()["faults"]}
        self.assertLess({"direct link loses 5%", "direct link loses 90%", "relay 2 is killed"}, named)
        until("the chart has begun to scroll", lambda: self.figures()["now_s"] > 33)
        ticks = browser.execute_script("return chart.scales.x.ticks.map((tick) => tick.label)")
        self.assertEqual(ticks, ["10 s", "20 s", "30 s"])

        page = browser.current_window_handle
        browser.switch_to.new_window("tab")
        browser.get(f"http://{self.address}/")
        until("the second tab is live", lambda: "Live" in text("verdict"))
        browser.find_element(By.ID, "kill").click()
        until("the relay is down", lambda: "● down" in text("relays"))
        browser.find_element(By.ID, "finish").click()
        self.assertIn("Finishing", text("verdict"))
        until("the camera runs on until the fault is over", lambda: colour("camera")[2] > 150)
        self.assertLess(self.end()["run"]["duration_s"], 200)
        self.assertIn("PASS", text("result"))
        browser.close()
        browser.switch_to.window(page)
        self.assertIn("PASS", text("result"))
        self.assertEqual(browser.execute_script("return scrollY"), 0)
        self.assertNotIn("running", text("relays"))
        self.assertEqual(text("news"), "")
        self.assertRegex(text("rates"), r"all six cars.*only the one.*missed \d")
        self.assert_no_errors()

        browser.find_element(By.ID, "report").click()
        until("the report opens, though the demo has exited", lambda: len(browser.window_handles) == 2)
        browser.switch_to.window(browser.window_handles[1])
        until("the report is drawn", lambda: text("verdict") == "Every promise held")
        browser.refresh()
        until("the report outlasts a reload", lambda: text("verdict") == "Every promise held")
        self.assertRegex(text("outcome"), r"Missed [\d,]+ of [\d,]+ frames")
        faults = browser.execute_script("return charts.faults")
        caused = {fault["what"] for fault in faults if fault["at_s"] > 19}
        self.assertEqual(caused, {"kill", "direct link loses 90%"})
        self.assertEqual(text("fault-list").count("direct link loses 90%, for position 1 "), 2)
        self.assertIn("handed off", text("fault-list"))

    def test_a_hidden_tab_keeps_it_going(self) -> None:
        browser = self.open_browser()
        self.start("--duration", "4", "--watched", "14")
        browser.get(f"http://{self.address}/")
        browser.execute_script("Object.defineProperty(document, 'hidden', {value: true})")
        self.assertEqual(self.end()["run"]["duration_s"], 14)

    def test_a_broken_promise_is_plain_to_see_and_outlasts_a_reload(self) -> None:
        browser = self.open_browser()
        self.start("--duration", "100")
        browser.get(f"http://{self.address}/")
        until("the run is under way", lambda: self.figures()["now_s"] > 3)
        top = browser.execute_async_script(
            "const done = arguments[0];"
            "fetch('/state').then((reply) => reply.json()).then((state) => {"
            "  showRun({...state, run: {...state.run, lag_ms: 5}}, false);"
            "  scrollTo(0, 1e4);"
            "  const box = byId('warning').getBoundingClientRect();"
            "  done(box.height > 0 && box.top);"
            "});")
        self.assertTrue(0 < top < 200, "the warning of a busy machine is in sight")

        self.assertEqual(self.call("PUT", "/buttons/finish")[0], 200)
        run = self.folder / "run.json"
        run.write_text(json.dumps({**json.loads(run.read_text()), "budget_share": 0.0001}))
        self.end(status=1)
        for _ in range(3):
            until("the verdict shows", lambda: self.text("verdict") == "A promise was broken")
            self.assert_verdict_is_red()
            self.assertRegex(self.text("result"), r"(?s)FAIL.*BROKEN Cellular bytes")
            self.assertTrue(browser.find_element(By.ID, "report").is_displayed())
            browser.refresh()

    def test_another_site_cannot_press_the_buttons(self) -> None:
        handler = http.server.BaseHTTPRequestHandler
        answer = {"do_GET": lambda request: (request.send_response(200), request.end_headers())}
        other_site = http.server.HTTPServer(("127.0.0.1", 0), type("Empty", (handler,), answer))
        self.addCleanup(other_site.server_close)
        threading.Thread(target=other_site.serve_forever, daemon=True).start()
        self.addCleanup(other_site.shutdown)
        browser = self.open_browser()
        browser.get(f"http://127.0.0.1:{other_site.server_port}/")
        self.start("--duration", "100")
        until("the cameras run", lambda: self.figures()["now_s"] > 0)

        browser.execute_async_script(
            "const [url, done] = arguments;"
            "const ways = [{method: 'PUT'}, {method: 'POST', mode: 'no-cors'}, {mode: 'no-cors'}];"
            "Promise.allSettled(ways.map((way) => fetch(url, way))).then(() => done());",
            f"http://{self.address}/buttons/finish",
        )
        self.assertEqual(self.call("PUT", "/buttons/finish", host="elsewhere.example")[0], 403)
        asked = self.figures()["now_s"]
        until("the figures are fresh", lambda: self.figures()["now_s"] > asked)
        self.assertEqual(self.figures()["end_s"], 300)
        self.assertEqual(self.call("PUT", "/buttons/finish")[0], 200)
        until("our own press counts", lambda: self.figures()["end_s"] < 300)
