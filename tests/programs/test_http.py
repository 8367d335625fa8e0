"""Clients that are slow, idle or never finish hold up neither other clients nor a shutdown."""

import contextlib
import socket
import time
import tomllib

from fleet import GENERATED, FleetTest, watching


class Http(FleetTest):
    def setUp(self) -> None:
        super().setUp()
        self.found_city(2)
        self.start_relays()

    def connect(self, address: str) -> socket.socket:
        host, port = address.split(":")
        return self.enterContext(socket.create_connection((host, int(port)), timeout=20))

    def test_slow_clients_block_neither_health_nor_a_stop(self) -> None:
        for member in self.relays[0], self.loopback_car(1, "").start():
            slow = [self.connect(member.http) for _ in range(300)]
            for client in slow:
                with contextlib.suppress(ConnectionError):
                    client.sendall(b"GET /health HTTP/1.1\r\nHost: localhost\r\nX: ")
            self.assertEqual(member.call("GET", "/health")[0], 200)
            # It was answered while they still waited, and not because they had timed out.
            slow[-1].sendall(b"y\r\n\r\n")
            self.assertIn(b" 200 ", slow[-1].recv(100))
            self.assertEqual(member.stop(), 0)

    def test_a_request_that_drips_is_cut_off(self) -> None:
        client = self.connect(self.relays[0].http)
        with self.assertRaises(ConnectionError):
            for letter in b"GET /health HTTP/1.1\r\nX: " + b"y" * 100:
                client.sendall(bytes([letter]))
                time.sleep(0.2)

    def test_a_header_with_no_end_is_refused(self) -> None:
        line = b"GET /health HTTP/1.1\r\n"
        for start in b"GET /", line + b"X: ", line + b"X: y\r\n" * 9999:
            client = self.connect(self.relays[0].http)
            client.sendall(start + b"y" * 100_000)
            self.assertIn(b" 431 ", client.recv(100))
        self.assertTrue(self.relays[0].ready())

    def test_idle_connections_to_the_query_port_do_not_fail_status(self) -> None:
        address = tomllib.loads((self.folder / "city.toml").read_text())["sites"][0]["address"]
        for _ in range(300):
            self.connect(address)
        self.sidelink("status")

    def test_a_car_that_has_reported_everything_does_not_wait_to_stop(self) -> None:
        sender, receiver = self.loopback_car(1, GENERATED).start(), self.loopback_car(2, watching(1)).start()
        receiver.await_more("frames_received_total", 45)
        for car in sender, receiver:
            self.assertEqual(car.stop(), 0)
            self.assertNotIn("no relay acknowledged", car.log.read_text())
