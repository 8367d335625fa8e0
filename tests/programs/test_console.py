"""`sidelink console` on a running fleet, through its API and in a real browser."""

import json
import re
import socket
import ssl
import subprocess
import time
import urllib.request
from datetime import datetime
from pathlib import Path
from typing import Any
from urllib.error import HTTPError

from browser import BrowserTest
from fleet import GENERATED, SIDELINK, FleetTest, free_port, until, watching
from jsonschema import Draft202012Validator  # type: ignore[import]
from lossy_radio import lossy_radio
from selenium.webdriver.common.by import By

DOCK = '=<img src=x onerror=alert(1)> "Dock", Süd'
TRIAL = "<b>trial</b> & co"
SETTINGS = f"""price_per_gb = "2.50 EUR"
total_limit = "10 GB"
[[groups]]
name = "{TRIAL}"
cars = [2]
percent = 1
adaptive = false
"""
TOKEN = "0123456789abcdef0123"


def fields_of(schema: Any, schemas: Any) -> dict[str, Any]:
    if "$ref" in schema:
        return fields_of(schemas[schema["$ref"].split("/")[-1]], schemas)
    fields = dict(schema.get("properties", {}))
    for part in schema.get("allOf", []) + schema.get("anyOf", []):
        fields |= fields_of(part, schemas)
    return fields


class Console(FleetTest, BrowserTest):
    def setUp(self) -> None:
        super().setUp()
        names = ['"' + DOCK.replace('"', '""') + '"', "Old Town", ""]
        rows = [f"{at},127.0.0.1:{free_port()},59.3{at},18.0{at * at},{names[at]}" for at in range(3)]
        sites = self.folder.with_name("sites.csv")
        sites.write_text("\n".join(["id,address,latitude,longitude,name", *rows]))
        self.sidelink("init", str(self.folder), "--cars", "2", "--sites", str(sites))
        self.sidelink("enrol", "reader", "1")
        self.context = ssl.create_default_context()

    def serve(self, *words: str) -> None:
        command = [str(SIDELINK), "console", "--listen", "127.0.0.1:0", *words]
        self.console = subprocess.Popen(command, cwd=self.folder, stdout=subprocess.PIPE, text=True)
        self.enterContext(self.console)
        self.addCleanup(self.console.kill)
        assert self.console.stdout
        self.url = self.console.stdout.readline().split()[-1].rstrip("/")

    def call(self, path: str, **headers: str) -> tuple[int, Any]:
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.context)
        )
        try:
            response = opener.open(urllib.request.Request(self.url + path, headers=headers))
        except HTTPError as refusal:
            response = refusal
        with response:
            body = json.load(response)
        return self.call(body["next"]) if response.status == 202 else (response.status, body)

    def get(self, path: str) -> Any:
        return until(f"{path} answers", lambda: (answer := self.call(path))[0] == 200 and answer[1])

    def assert_all_fields_described(self, value: Any, schema: Any, schemas: Any) -> None:
        if isinstance(value, list):
            for item in value:
                self.assert_all_fields_described(item, schema["items"], schemas)
        elif isinstance(value, dict) and "additionalProperties" not in schema:
            fields = fields_of(schema, schemas)
            for name, field in value.items():
                self.assert_all_fields_described(field, fields[name], schemas)

    def assert_api_is_as_described(self) -> None:
        described = self.get("/v1/openapi.json")
        for path, methods in described["paths"].items():
            schema = methods["get"]["responses"]["200"]["content"]["application/json"]["schema"]
            query = {"/v1/bill": "?by=car,stream,site,day&video=true"}.get(path, "")
            answer = self.get(path.format(car=2, site=0) + query)
            Draft202012Validator(schema | {"components": described["components"]}).validate(answer)
            self.assert_all_fields_described(answer, schema, described["components"]["schemas"])

    def visit(self, page: str, *words: str) -> None:
        self.browser.get(f"{self.url}/#{page}")
        main = self.browser.find_element(By.TAG_NAME, "main")
        until(f"{page} shows {words}", lambda: all(word in main.text for word in words))
        for _ in self.widths():
            self.assertEqual(main.find_elements(By.CSS_SELECTOR, "img, b > b, td > a > b"), [])

    def test_the_packages_unit_serves_with_the_options_of_its_file(self) -> None:
        unit = Path(__file__).parents[2] / "packaging/sidelink-console.service"
        (command,) = re.findall(r"(?m)^ExecStart=/usr/bin/sidelink console (.*) \$OPTIONS$", unit.read_text())
        self.serve(*command.replace("/etc/sidelink/", "").split())
        self.assertEqual(len(self.get("/v1/sites")["rows"]), 3)

    def test_a_running_relay_that_answers_no_question_in_time_is_not_called_down(self) -> None:
        host, port = (self.folder.with_name("sites.csv").read_text().split("\n")[3].split(",")[1].split(":"))
        self.enterContext(socket.create_server((host, int(port))))  # it connects, as a starved relay does
        slow = self.member("relay", 2, f'query_listen = "127.0.0.1:{free_port()}"').start()
        others = [self.member("relay", site).start() for site in (0, 1)]
        until("they meet", lambda: all(each.metric("ledger_peers_reachable") == 2 for each in others))
        self.serve()
        self.assertEqual(self.get("/v1/sites/2")["health"], "unknown")
        self.assertIn("Site 2 is running", self.sidelink("status", "--timeout=0.5", expect=1))
        slow.stop()
        until("they miss it", lambda: all(each.metric("ledger_peers_reachable") == 1 for each in others))
        self.serve()
        self.assertEqual(self.get("/v1/sites/2")["health"], "down")

    def test_an_operator_finds_the_bad_site_the_trial_the_hour_and_the_bill(self) -> None:
        self.direct = {car: f"127.0.0.1:{free_port()}" for car in (1, 2)}
        self.start_relays()
        (self.folder / "settings.toml").write_text(SETTINGS)
        self.sidelink("apply")
        began = time.time()
        viewer = self.loopback_car(2, watching(1), "site = 0").start()
        self.direct[2] = lossy_radio(self, self.direct[2], lambda packet: packet % 400 < 100)
        sender = self.loopback_car(1, "adaptive = false\n" + GENERATED, "site = 0").start()
        self.open_browser()
        until("cars report", lambda: sum(each.metric("frames_due_total") for each in self.relays) > 150)
        self.assertEqual((viewer.stop(), sender.stop()), (0, 0))
        self.serve()

        site = max(self.get("/v1/sites")["rows"], key=lambda each: int(each["frames_due"]))
        self.assertEqual(site["health"], "bad")
        self.assertEqual([row["name"] for row in self.get("/v1/sites")["rows"]], [DOCK, "Old Town", "Site 2"])
        month = self.get("/v1/month")
        self.assertEqual((month["sure"], month["rows"][0]["limit_bytes"]), (True, 10**10))
        page, lines = {"next": "/v1/bill?from=2025-01&by=car,site&limit=1"}, list[Any]()
        while page["next"]:
            page = self.get(page["next"])
            lines += page["rows"]
        self.assertEqual(sum(line["bytes"] for line in lines), self.billed())
        self.assertEqual(month["total"]["bytes"], self.billed("--month", month["from"][:7]))
        for view in (views := self.get("/v1/cars/2/hours")["views"]):
            if view["stream"]:
                self.assertAlmostEqual(datetime.fromisoformat(view["began"]).timestamp(), began, delta=90)
        self.assertGreater(sum(view["frames_missed"] for view in views), 20)
        self.assert_api_is_as_described()

        self.visit(f"/?site={site['site']}", DOCK, "Old Town", "Missed frames, by cause")
        self.visit("/month", "of 10 GB", "EUR", "less than a whole day")
        self.visit("/cars", "Dearest", "Car 1", "Worst served", TRIAL)
        self.visit("/cars/2", "By the hour", "Each view", site["name"], "adaptive = false")
        self.visit("/bill?by=site", site["name"])
        self.visit("/compare?of=senders", TRIAL)
        self.visit("/compare", TRIAL, "others")
        self.assertNotIn("Unsure", self.browser.page_source.split("<table")[0])
        self.relays[2].stop()
        self.visit("/compare?by=release", "Unsure. A relay does not answer")
        hatch = self.browser.execute_script("return getComputedStyle(document.querySelector('td .unsure'))"
                                            ".backgroundImage")
        self.assertIn("repeating-linear-gradient", hatch)
        self.assert_no_errors()
        self.console.terminate()
        self.assertEqual(self.console.wait(), 0)
        self.browser.get(f"{self.url}/#/month")
        until("the page says that it is old", lambda: "does not answer" in self.text("lost"))

    def test_it_takes_only_a_readers_key_and_leaves_loopback_only_with_a_token_and_tls(self) -> None:
        self.assertIn("only a reader's", self.sidelink("console", "--identity", "operator-1.key", expect=2))
        subprocess.run(
            "openssl req -x509 -newkey ed25519 -nodes -subj /CN=x -addext subjectAltName=IP:127.0.0.1 "
            "-keyout key.pem -out cert.pem".split(), cwd=self.folder, check=True, capture_output=True,
        )
        token, tls = ["--token-file", "token"], ["--tls-cert", "cert.pem", "--tls-key", "key.pem"]
        (self.folder / "token").write_text("short")
        self.assertIn("at least 20", self.sidelink("console", *token, expect=2))
        (self.folder / "token").write_text(f"\ufeff{TOKEN}\r\n")
        for some in (token[:0], token, tls):
            self.assertIn("beyond loopback", self.sidelink("console", "--listen=0.0.0.0:0", *some, expect=2))
        self.assertIn("cert.pem: is not that", self.sidelink("console", *tls[:3], "cert.pem", expect=2))
        self.context.load_verify_locations(self.folder / "cert.pem")
        self.serve(*token, *tls)
        self.assertEqual(self.call("/v1/openapi.json")[0], 401)
        self.assertEqual(self.call("/v1/openapi.json", Authorization=f"Bearer {TOKEN}")[0], 200)
