"""The small plant, with each part running from a copy of its folder as if on a machine of its own."""
import os
import shutil
import socket
import ssl
import subprocess
import tomllib
from pathlib import Path

from live_plant import GATEWAYS, ServingTest, eventually

# As the manual says, for a copy over a folder that has run.
LEFT_OUT = shutil.ignore_patterns("*.boot", "*.note", "folder.mark", "disk", "*.sock")


def takes_calls(gateway: str, access: Path) -> bool:
    """Whether that gateway, which must be running, accepts the certificate in a client's folder."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE  # So that only the gateway can refuse.
    context.load_cert_chain(access / "credential.pem")
    host, _, port = tomllib.loads((access / "addresses.toml").read_text())["gateways"][gateway].rpartition(":")
    with context.wrap_socket(socket.create_connection((host, int(port)), timeout=60)) as link:
        try:
            return bool(link.recv(1))
        except (ssl.SSLError, ConnectionResetError):
            return False


class SpreadTest(ServingTest):
    def machine(self, part: str) -> Path:
        return self.scratch / "machines" / part

    def copy(self, part: str) -> Path:
        return Path(shutil.copytree(self.state / part, self.machine(part), dirs_exist_ok=True, ignore=LEFT_OUT))

    def copy_credentials(self, *parts: str) -> None:
        for part in parts:
            folder = f"gateways/{part}" if part in GATEWAYS else part
            shutil.copy(self.state / folder / "credential.pem", self.machine(folder))

    def start_gateway(self, name: str) -> None:
        metrics = ["--metrics", str(self.metrics)] if name == "GW-1" else []
        self.gateways[name] = self.start("gateway", self.machine(f"gateways/{name}"), *metrics)

    def stop_gateways(self, *names: str) -> None:
        for name in names:
            self.finish(self.gateways.pop(name), interrupt=True)

    def spread(self) -> dict[str, subprocess.Popen[str]]:
        self.provision()
        self.metrics = self.free_port()
        self.air = self.start("air", self.plant, "--folder", self.copy("air"))
        self.start("devices", self.copy("devices"))
        self.gateways: dict[str, subprocess.Popen[str]] = {}
        for name in GATEWAYS:
            self.copy(f"gateways/{name}")
            self.start_gateway(name)
        eventually(self.readings)
        return self.gateways

    def complaint(self) -> str:
        """What a plain `punctual renew` prints, if it exits with 1."""
        done = subprocess.run([os.environ["PUNCTUAL"], "renew"], capture_output=True, text=True)
        return done.stdout if done.returncode == 1 else ""

    def back_up(self) -> None:
        shutil.rmtree(self.scratch / "backup", ignore_errors=True)
        shutil.copytree(self.state, self.scratch / "backup", ignore=shutil.ignore_patterns("*.sock"))

    def restore(self, on_another_machine: bool = False) -> None:
        shutil.rmtree(self.state)
        shutil.copytree(self.scratch / "backup", self.state)
        if on_another_machine:
            shutil.rmtree(self.scratch / "home", ignore_errors=True)
