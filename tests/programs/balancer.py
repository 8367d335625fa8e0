"""A UDP load balancer with one backend: balancer.py ADDRESS BACKEND. Each client has a socket of its own."""

import select
import socket
import sys
from typing import Any


def endpoint(text: str) -> tuple[socket.AddressFamily, tuple[str, int]]:
    host, _, port = text.rpartition(":")
    return socket.AF_INET6 if ":" in host else socket.AF_INET, (host.strip("[]"), int(port))


def main() -> None:
    (family, address), (backend_family, backend) = map(endpoint, sys.argv[1:])
    front = socket.socket(family, socket.SOCK_DGRAM)
    front.bind(address)
    sockets: dict[Any, socket.socket] = {}
    clients: dict[socket.socket, Any] = {}
    while True:
        for ready in select.select([front, *clients], [], [])[0]:
            datagram, sender = ready.recvfrom(65535)
            if ready is not front:
                front.sendto(datagram, clients[ready])
                continue
            if sender not in sockets:
                sockets[sender] = socket.socket(backend_family, socket.SOCK_DGRAM)
                clients[sockets[sender]] = sender
            sockets[sender].sendto(datagram, backend)


if __name__ == "__main__":
    main()
