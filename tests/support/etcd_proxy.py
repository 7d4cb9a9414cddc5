"""A proxy on port 2000 before the etcd of a scene."""

import contextlib
import socket
import threading
from collections.abc import Callable

Filter = Callable[[bytes], bytes]


def carry(source: socket.socket, target: socket.socket, passed: Filter) -> None:
    """Send on what the filter leaves, until either side hangs up."""
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            target.sendall(passed(data))
        target.shutdown(socket.SHUT_RDWR)


def serve(filters_for: Callable[[str], tuple[Filter, Filter]]) -> None:
    """Give each connection the filters for its caller's address: one for requests, and one for replies."""
    server = socket.create_server(("192.0.2.254", 2000))
    while True:
        client, (address, _) = server.accept()
        try:
            etcd = socket.create_connection(("192.0.2.254", 2379))
        except OSError:
            client.close()
            continue
        requests, replies = filters_for(address)
        for ends in (client, etcd, requests), (etcd, client, replies):
            threading.Thread(target=carry, args=ends).start()
