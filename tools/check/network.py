"""Ports on loopback, clients' addresses, and relays that can hold a link's traffic back."""
import socket
import tomllib
from contextlib import ExitStack
from pathlib import Path

from check.plan import Fault


def reserve_port(cleanup: ExitStack) -> int:
    """A bound socket that does not listen keeps the port from others, while its server is dead too."""
    holder = cleanup.enter_context(socket.socket())
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    return int(holder.getsockname()[1])


def read_addresses(folder: Path) -> tuple[str, dict[str, str]]:
    """The air's, and the gateways'."""
    addresses = tomllib.loads((folder / "addresses.toml").read_text())
    return addresses["air"], addresses["gateways"]


def write_addresses(file: Path, air: str, gateways: dict[str, str]) -> None:
    file.write_text(f'air = "{air}"\n[gateways]\n' + "".join(f'"{name}" = "{at}"\n' for name, at in gateways.items()))


class Relays:
    """Each link that a partition cuts goes through a process of its own. While that is stopped nothing passes and
    nothing is reset, as when a cable is out."""

    def __init__(self, partitions: list[Fault], cleanup: ExitStack) -> None:
        self.partitions, self.cleanup = partitions, cleanup
        self.links: dict[str, tuple[str, str]] = {}
        self.commands: dict[str, list[str | Path]] = {}

    def put_before(self, dialler: str, folder: Path) -> None:
        """Changes the addresses in the dialler's own folder."""
        air, gateways = read_addresses(folder)
        for gateway, address in gateways.items():
            if any(fault.separates(dialler, gateway) for fault in self.partitions):
                name, port = f"{dialler}-to-{gateway}", reserve_port(self.cleanup)
                self.links[name] = dialler, gateway
                self.commands[name] = ["socat", f"TCP-LISTEN:{port},bind=127.0.0.1,reuseaddr,fork,nodelay,backlog=64",
                                       f"TCP:{address},nodelay"]
                gateways[gateway] = f"127.0.0.1:{port}"
        write_addresses(folder / "addresses.toml", air, gateways)

    def cut_by(self, partitions: list[Fault]) -> set[str]:
        return {name for name, link in self.links.items() if any(fault.separates(*link) for fault in partitions)}
