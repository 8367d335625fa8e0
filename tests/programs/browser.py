"""Headless Chromium, for the tests of the report and of the demo's page."""

import os
import shutil
import unittest
from typing import Any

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

    def assert_verdict_is_red(self) -> None:
        script = "return getComputedStyle(byId('verdict')).backgroundColor.match(/\\d+/g).map(Number)"
        red, green, _ = self.browser.execute_script(script)
        self.assertGreater(red, 2 * green)

    def assert_no_errors(self) -> None:
        self.assertEqual([line for line in self.browser.get_log("browser") if line["level"] == "SEVERE"], [])
