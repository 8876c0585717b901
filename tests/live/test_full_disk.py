"""Commands whose state folder, plant or output is on a full disk."""
import contextlib
import os
import signal
import subprocess
from pathlib import Path

from live_plant import ServingTest, children_of, eventually


class FullDisk(ServingTest):
    def mount_small_disk(self) -> Path:
        """Gives a way to it from outside. Programs that `start_there` starts have it at `self.disk`."""
        if subprocess.run(["unshare", "-rm", "true"]).returncode != 0:
            self.skipTest("this user can't have mounts of its own")
        self.disk = self.scratch / "small"
        self.disk.mkdir()
        script = 'mount -t tmpfs -o size=64m none "$0" && echo && exec sleep infinity'
        self.holder = self.start("-rm", "sh", "-c", script, self.disk, program=Path("unshare"))
        assert self.holder.stdout
        self.holder.stdout.readline()
        return Path(f"/proc/{self.holder.pid}/root{self.disk}")

    def start_there(self, *arguments: str | Path) -> subprocess.Popen[str]:
        return self.start("-t", str(self.holder.pid), "-U", "-m", "--preserve-credentials", os.environ["PUNCTUAL"],
                          *arguments, program=Path("nsenter"))

    def fill(self, disk: Path) -> None:
        with contextlib.suppress(OSError), open(disk / "filler", "ab", buffering=0) as filler:
            while filler.write(bytes(4096)):
                pass

    def test_run_starts_a_dead_device_and_the_whole_plant_again(self) -> None:
        disk = self.mount_small_disk()
        operator = disk / "state/clients/operator"
        run = self.start_there("run", self.plant, "--state", self.disk / "state")
        eventually(lambda: self.readings("--access", operator, "PT-1.PV"))
        self.fill(disk)
        os.kill(children_of(run)["PT-1"], signal.SIGKILL)
        eventually(lambda: self.readings("--access", operator, "PT-1.PV"))
        self.finish(run, interrupt=True)
        self.fill(disk)
        self.start_there("run", self.plant, "--state", self.disk / "state")
        eventually(lambda: self.readings("--access", operator))

    def test_watch_fails_when_its_output_is_lost(self) -> None:
        self.run_plant()
        said = self.call("sh", "-c", 'exec "$0" watch --for 30 >/dev/full', os.environ["PUNCTUAL"], status=3)
        self.assertIn("cannot write the output", said)
