"""Resends between real cars, and the busy share that rations them."""

import itertools
import time

from fleet import GENERATED, FleetTest, until, watching
from lossy_radio import lossy_radio


class Resends(FleetTest):
    def test_they_stop_while_the_cars_software_reports_a_busy_channel(self) -> None:
        self.found_city(cars=2)
        self.loopback_car(2, "resend = true\n" + watching(1)).start()
        count = itertools.count(1)
        self.direct[2] = lossy_radio(self, self.direct[2], lambda _: next(count) % 20 == 0)
        sender = self.loopback_car(1, "resend = true\n" + GENERATED).start()
        sender.await_more("packets_resent_total", 10)
        self.assertFalse(sender.api("GET", "status")["channel"]["load_is_read"])

        until("the load has risen", lambda: sender.api("PUT", "channel", busy=0.9)["channel"]["load"] > 0.8)
        resent = sender.metric("packets_resent_total")
        for _ in range(5):
            self.assertTrue(sender.api("PUT", "channel", busy=0.9)["channel"]["load_is_read"])
            time.sleep(0.2)
        self.assertEqual(sender.metric("packets_resent_total"), resent)
        sender.api("PUT", "channel", busy=0.1)
        sender.await_more("packets_resent_total", 10)
