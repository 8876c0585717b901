"""One gateway serves on with a disk that takes no writes."""
import os
import resource
import signal
import subprocess
import urllib.request
from pathlib import Path

from live_plant import FLOWS, ServingTest, eventually


class FailedDisk(ServingTest):
    def setUp(self) -> None:
        super().setUp()
        self.run_plant("--without", "GW-1")
        self.folder = self.state / "gateways/GW-1"
        self.port = self.free_port()
        self.gateway = self.start("-c", 'trap "" XFSZ; exec "$PUNCTUAL" gateway "$0" --metrics "$1"', self.folder,
                                  str(self.port), program=Path("sh"))
        eventually((self.folder / "restart.outcome").exists)
        resource.prlimit(self.gateway.pid, resource.RLIMIT_FSIZE, (0, 0))

    def test_commands_go_by_the_lists_of_the_others(self) -> None:
        (self.plant / "flows.csv").write_text(FLOWS + "PT-1.T,PT-1,up,200,500,0.9\n")
        applied = self.punctual("apply", self.plant)
        for _ in range(20):
            done = subprocess.run([os.environ["PUNCTUAL"], "history", "PT-1.T"], capture_output=True, text=True)
            self.assertEqual(done.returncode, 0, done.stderr)
        self.assertIn("GW-1 has not confirmed", applied)

    def test_a_restart_that_waits_for_the_disk_keeps_its_metrics_and_follows_revocations(self) -> None:
        client = self.punctual("credential", "dcs").strip()
        eventually(lambda: self.readings("--access", client))
        self.gateway.send_signal(signal.SIGUSR2)
        assert self.gateway.stdout
        self.assertTrue(any("waits for its disk" in line for line in self.gateway.stdout))
        (self.folder / "revoked.txt").write_text("dcs\n")
        eventually(lambda: not self.readings("--access", client))
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://127.0.0.1:{self.port}/metrics", timeout=5) as page:
            self.assertIn(b"punctual_gateway_caught_up", page.read())
