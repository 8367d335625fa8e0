"""Headless Chromium, for the tests of the report and of the demo's page."""

import os
import shutil
import unittest
from collections.abc import Iterator
from typing import Any

from fleet import until
from selenium.webdriver import Chrome, ChromeOptions
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By


class BrowserTest(unittest.TestCase):
    def open_browser(self) -> Any:
        options: Any = ChromeOptions()
        flags = "headless disable-gpu disable-quic no-first-run disable-background-networking disable-sync"
        for flag in [*flags.split(), "disable-component-update", *["no-sandbox"] * (os.geteuid() == 0)]:
            options.add_argument(f"--{flag}")
        service = Service(shutil.which("chromedriver") or "chromedriver")
        self.browser: Any = Chrome(service=service, options=options)
        self.addCleanup(self.browser.quit)
        return self.browser

    def text(self, name: str) -> str:
        return str(self.browser.find_element(By.ID, name).text)

    def widths(self) -> Iterator[int]:
        """Shows the page as on two phones, a tablet and a desktop. It must never need scrolling sideways."""
        too_wide = ("return [...document.querySelectorAll('html, section:not(.view)')]"
                    ".some((box) => box.scrollWidth > box.clientWidth)")
        for width in (320, 390, 920, 1400):
            screen = {"width": width, "height": 640, "deviceScaleFactor": 1, "mobile": False}
            self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
            until(f"the page fits {width} px", lambda: not self.browser.execute_script(too_wide))
            yield width
        self.browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})

    def assert_verdict_is_red(self) -> None:
        script = "return getComputedStyle(byId('verdict')).backgroundColor.match(/\\d+/g).map(Number)"
        red, green, _ = self.browser.execute_script(script)
        self.assertGreater(red, 2 * green)

    def assert_no_errors(self) -> None:
        self.assertEqual([line for line in self.browser.get_log("browser") if line["level"] == "SEVERE"], [])
