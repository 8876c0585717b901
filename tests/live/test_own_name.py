"""A gateway whose address is its machine's name."""
import os
import socket
import subprocess
from contextlib import suppress
from pathlib import Path

from live_plant import ServingTest, eventually


class OwnName(ServingTest):
    def test_debians_placeholder_for_the_name_does_not_keep_other_machines_out(self) -> None:
        if subprocess.run(["unshare", "-rm", "true"]).returncode != 0:
            self.skipTest("this user can't have mounts of its own")
        folder = self.provision() / "gateways/GW-1"
        port = self.free_port()
        (self.scratch / "hosts").write_text("127.0.1.1 gw1.plant.example\n")
        self.start("-rm", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', self.scratch / "hosts",
                   os.environ["PUNCTUAL"], "gateway", folder, "--listen", f"gw1.plant.example:{port}",
                   program=Path("unshare"))

        def answers_at_another_address() -> bool:
            with suppress(ConnectionRefusedError), socket.create_connection(("127.0.0.1", port)):
                return True
            return False

        eventually(answers_at_another_address)
