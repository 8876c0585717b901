"""What a gateway refuses: a program that could not take over, another plant's disk, a peer of another version."""
import os
import shlex
import shutil
import signal
import socket
import subprocess
import tomllib
from pathlib import Path

from live_plant import LiveTest, call_gateway, children_of, eventually


class Takeover(LiveTest):
    def setUp(self) -> None:
        super().setUp()
        self.state = self.provision()
        self.folder = self.state / "gateways/GW-1"
        self.addresses = self.folder / "addresses.toml"
        self.program = Path(shutil.copy(os.environ["PUNCTUAL"], self.scratch))
        self.log = self.scratch / "log"
        with open(self.log, "wb") as log:
            self.gateway = self.enterContext(
                subprocess.Popen([self.program, "gateway", self.folder], stderr=log, text=True))
        self.addCleanup(self.gateway.kill)
        self.start("air", self.plant, "--folder", self.state / "air")
        self.start("gateway", self.state / "gateways/GW-2")
        eventually((self.folder / "restart.outcome").exists)
        self.port = int(tomllib.loads(self.addresses.read_text())["gateways"]["GW-1"].rpartition(":")[2])

    def install(self, first: str) -> None:
        self.program.unlink()
        self.program.write_text(f'#!/bin/sh\n{first}\nexec {shlex.quote(os.environ["PUNCTUAL"])} "$@"\n')
        self.program.chmod(0o700)

    def assert_refused(self, why: str) -> None:
        (outcome,) = self.attempt("restart", self.folder)
        self.assertRegex(outcome["text"], f"goes on as it was.*{why}")
        self.assertTrue(os.readlink(f"/proc/{self.gateway.pid}/exe").startswith(str(self.program)))

    def test_it_goes_on_if_the_installed_program_could_not(self) -> None:
        self.punctual("gateway", "--check", self.folder)
        self.install("unset PUNCTUAL_RUNNING_VERSIONS")  # A gateway of 0.1.0 says nothing of itself.
        self.assert_refused("can't take over from release 0.1 ")
        self.install("export PUNCTUAL_RUNNING_VERSIONS='release 9'")
        self.assert_refused("can't take over from release 9 ")

        self.install("")
        before = self.addresses.read_text()
        taken = self.enterContext(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
        self.addresses.write_text(before.replace(f":{self.port}", f":{taken}"))
        self.assert_refused("cannot listen")
        self.addresses.write_text(before)
        self.assertNotIn("goes on", self.attempt("restart", self.folder)[0]["text"])

    def test_a_restart_waits_for_one_that_is_under_way(self) -> None:
        pipe = self.scratch / "pipe"
        os.mkfifo(pipe)
        self.install(f'test "$2" = --check || read line < {shlex.quote(str(pipe))}')
        self.gateway.send_signal(signal.SIGUSR2)
        eventually(lambda: Path(f"/proc/{self.gateway.pid}/cmdline").read_text().startswith("/bin/sh"))
        second = self.start("restart", self.folder)
        with self.assertRaises(subprocess.TimeoutExpired):
            second.wait(0.5)
        pipe.write_text("\n")
        self.assertRegex(second.communicate(timeout=100)[0], "kept its place|joined the mesh afresh")
        self.assertEqual(children_of(self.gateway), {})

    def test_it_names_a_client_of_another_version(self) -> None:
        def greet() -> bool:
            with call_gateway(self.state / "clients/operator", "GW-1") as link:
                link.sendall((2).to_bytes(4, "little") + b"\3\0")
                link.recv(1)
            return "operator speaks version 3" in self.log.read_text()

        eventually(greet)

    def test_another_plants_gateway_refuses_its_disk(self) -> None:
        self.gateway.terminate()
        self.gateway.wait()
        self.punctual("provision", self.plant, "--addresses", "addresses.toml", "--state", "other")
        for option in "--adopt-disk", "--check":
            self.assertIn("another plant", self.call("timeout", "20", self.program, "gateway", "other/gateways/GW-1",
                                                     "--disk", self.folder / "disk", option, status=2))
