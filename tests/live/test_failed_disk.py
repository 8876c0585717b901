"""One gateway serves on with a disk that takes no writes."""
import os
import re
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
        script = 'trap "" XFSZ; exec "$PUNCTUAL" gateway "$0" --metrics "$1" 2>&1'
        self.gateway = self.start("-c", script, self.folder, str(self.port), program=Path("sh"))
        eventually((self.folder / "restart.outcome").exists)

    def fail_writes_beyond(self, size: int) -> None:
        resource.prlimit(self.gateway.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    def await_words(self, words: str) -> None:
        assert self.gateway.stdout
        self.assertTrue(any(re.search(words, line) for line in self.gateway.stdout))

    def test_a_restart_is_refused_while_the_store_takes_no_writes(self) -> None:
        self.fail_writes_beyond(1000)
        self.await_words("disk has failed")
        self.assertIn("goes on as it was", self.attempt("restart", self.folder)[0]["text"])
        self.fail_writes_beyond(resource.RLIM_INFINITY)
        self.await_words("all is well again")
        self.assertIn("kept its place", self.punctual("restart", self.folder))

    def test_commands_go_by_the_lists_of_the_others(self) -> None:
        self.fail_writes_beyond(0)
        (self.plant / "flows.csv").write_text(FLOWS + "PT-1.T,PT-1,up,200,500,0.9\n")
        applied = self.punctual("apply", self.plant)
        for _ in range(20):
            done = subprocess.run([os.environ["PUNCTUAL"], "history", "PT-1.T"], capture_output=True, text=True)
            self.assertEqual(done.returncode, 0, done.stderr)
        self.assertIn("GW-1 has not confirmed", applied)

    def test_a_restart_that_waits_for_the_disk_keeps_its_metrics_and_follows_revocations(self) -> None:
        client = self.punctual("credential", "dcs").strip()
        eventually(lambda: self.readings("--access", client))
        # The disk fails as the restart is asked for. Rarely the gateway learns of that first, and refuses.
        self.gateway.send_signal(signal.SIGSTOP)
        self.fail_writes_beyond(0)
        self.gateway.send_signal(signal.SIGUSR2)
        self.gateway.send_signal(signal.SIGCONT)
        self.await_words("waits for its disk|goes on as it was")
        (self.folder / "revoked.txt").write_text("dcs\n")
        eventually(lambda: not self.readings("--access", client))
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://127.0.0.1:{self.port}/metrics", timeout=5) as page:
            self.assertIn(b"punctual_gateway_caught_up", page.read())
