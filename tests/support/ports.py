"""Ports on loopback for a test's own servers."""
import contextlib
import socket


def free_ports(count: int) -> int:
    """The first of so many in a row."""
    while True:
        with contextlib.ExitStack() as held, contextlib.suppress(OSError, OverflowError):
            first = int(held.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1])
            for port in range(first + 1, first + count):
                held.enter_context(socket.create_server(("127.0.0.1", port)))
            return first
