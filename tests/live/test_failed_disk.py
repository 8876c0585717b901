"""One gateway serves on with a disk that takes no writes."""
import contextlib
import os
import re
import resource
import signal
import socket
import sqlite3
import subprocess
import time
import urllib.request
from pathlib import Path

from known_issue import equal_to, expect_known_issue
from live_plant import FLOWS, ServingTest, call_gateway, eventually


class DevicesDisk(ServingTest):
    def test_devices_run_on_while_a_file_cannot_be_looked_at(self) -> None:
        self.run_plant("--without", "PT-1")
        devices = self.start("devices", self.state / "devices", "PT-1")
        eventually(lambda: self.readings("PT-1"))
        (self.state / "devices/loop").symlink_to("PT-1.device")
        (self.state / "devices/loop").replace(self.state / "devices/PT-1.device")
        self.assertRaises(subprocess.TimeoutExpired, devices.wait, 3)
        eventually(lambda: self.readings("PT-1"))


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

    def await_words(self, words: str) -> str:
        assert self.gateway.stdout
        found = next((line for line in self.gateway.stdout if re.search(words, line)), "")
        self.assertTrue(found)
        return found

    def has_metric(self, name: str) -> bool:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError), opener.open(f"http://127.0.0.1:{self.port}/metrics", timeout=5) as page:
            return re.search(rf"^punctual_gateway_{name}\S* 1$", page.read().decode(), re.MULTILINE) is not None
        return False

    def test_it_serves_on_while_its_folder_cannot_be_looked_at(self) -> None:
        mark = self.folder / "folder.mark"
        eventually(lambda: self.has_metric("caught_up") and mark.exists())
        (self.folder / "loop").symlink_to(mark.name)
        (self.folder / "loop").replace(mark)
        eventually(lambda: not mark.is_symlink() or self.gateway.poll())
        self.assertIsNone(self.gateway.poll())

    def test_known_issue_it_takes_calls_while_a_read_of_its_folder_hangs(self) -> None:
        def takes_a_call() -> bool:
            with contextlib.suppress(TimeoutError), call_gateway(self.state / "clients/operator", "GW-1"):
                return True
            return False

        def open_once_it_reads() -> int | None:
            with contextlib.suppress(OSError):
                return os.open(self.folder / "credential.pem", os.O_WRONLY | os.O_NONBLOCK)
            return None

        eventually(lambda: self.has_metric("serving"))
        self.addCleanup(socket.setdefaulttimeout, None)
        socket.setdefaulttimeout(10)
        self.assertTrue(takes_a_call())
        os.mkfifo(self.folder / "pipe", 0o600)
        (self.folder / "pipe").replace(self.folder / "credential.pem")
        self.addCleanup(os.close, eventually(open_once_it_reads))
        expect_known_issue(takes_a_call(), right=equal_to(True), at_worst=equal_to(False))
        self.gateway.kill()

    def test_a_restart_is_refused_while_the_store_takes_no_writes(self) -> None:
        self.fail_writes_beyond(1000)
        self.await_words("disk has failed")
        self.assertIn("goes on as it was", self.attempt("restart", self.folder)[0]["text"])
        self.fail_writes_beyond(resource.RLIM_INFINITY)
        self.await_words("all is well again")
        self.assertIn("kept its place", self.punctual("restart", self.folder))

    def test_a_restart_is_given_up_if_a_write_has_just_begun_to_hang(self) -> None:
        eventually(lambda: self.has_metric("serving"))
        with contextlib.closing(sqlite3.connect(self.folder / "disk/store.sqlite", timeout=60)) as store:
            # Each write now waits for 4 s, and then fails.
            store.execute("BEGIN IMMEDIATE")
            time.sleep(2)
            self.gateway.send_signal(signal.SIGUSR2)
            self.assertIn("goes on as it was", self.await_words("waits for its disk|kept its place|goes on as it was"))
        eventually(lambda: "kept its place" in self.attempt("restart", self.folder)[0]["text"])

    def test_it_serves_on_and_restarts_later_if_the_store_hangs_as_it_is_closed(self) -> None:
        eventually(lambda: self.has_metric("serving"))
        # Closing the store opens this file, and nobody reads the pipe.
        os.mkfifo(self.folder / "disk/reserve")
        self.assertIn("restarts once its own answers", self.attempt("restart", self.folder)[0]["text"])
        eventually(lambda: self.has_metric("serving") and self.has_metric("trouble"))
        with open(self.folder / "disk/reserve", "rb"):
            self.await_words("kept its place")

    def fail_once_it_is_checked(self) -> Path:
        """Opening the store removes `reserve`, which no write and no check touches. Returns what prevents that."""
        eventually(lambda: self.has_metric("serving"))
        obstacle = self.folder / "disk/reserve/obstacle"
        obstacle.mkdir(parents=True)
        self.gateway.send_signal(signal.SIGUSR2)
        self.assertIn("deputy serves on", self.await_words("deputy serves on|goes on as it was|kept its place"))
        return obstacle

    def test_a_restart_outlasts_a_short_failure_after_the_store_is_closed(self) -> None:
        self.fail_once_it_is_checked().rmdir()
        self.await_words("kept its place")

    def test_a_restart_outlasts_a_long_failure_after_the_store_is_closed(self) -> None:
        client = self.punctual("credential", "dcs").strip()
        eventually(lambda: self.readings("--access", client))
        obstacle = self.fail_once_it_is_checked()
        (self.folder / "revoked.txt").write_text("dcs\n")
        self.assertRaises(subprocess.TimeoutExpired, self.gateway.wait, 60)
        eventually(lambda: self.has_metric("serving") and self.has_metric("trouble"))
        self.assertTrue(self.is_turned_away("has been revoked", "--access", client))
        obstacle.rmdir()
        self.await_words("kept its place")

    def test_it_stops_in_order_during_such_a_failure(self) -> None:
        self.fail_once_it_is_checked()
        self.finish(self.gateway, interrupt=True)

    def test_commands_go_by_the_lists_of_the_others(self) -> None:
        self.fail_writes_beyond(0)
        (self.plant / "flows.csv").write_text(FLOWS + "PT-1.T,PT-1,up,200,500,0.9\n")
        applied = self.punctual("apply", self.plant)
        for _ in range(20):
            done = subprocess.run([os.environ["PUNCTUAL"], "history", "PT-1.T"], capture_output=True, text=True)
            self.assertEqual(done.returncode, 0, done.stderr)
        self.assertIn("GW-1 has not confirmed", applied)
        addresses = Path(self.punctual("credential", "near").strip()) / "addresses.toml"
        addresses.write_text(re.sub(r".*GW-[23].*\n", "", addresses.read_text()))
        ask = [os.environ["PUNCTUAL"], "history", "--access", str(addresses.parent), "PT-1.T"]
        eventually(lambda: "GW-2 did not answer" in subprocess.run(ask, capture_output=True, text=True).stderr)

    def test_a_restart_that_is_caught_by_a_failure_is_given_up_and_the_gateway_serves_on(self) -> None:
        client = self.punctual("credential", "dcs").strip()
        eventually(lambda: self.readings("--access", client))
        # The disk fails as the restart is asked for.
        self.gateway.send_signal(signal.SIGSTOP)
        self.fail_writes_beyond(0)
        self.gateway.send_signal(signal.SIGUSR2)
        self.gateway.send_signal(signal.SIGCONT)
        self.assertIn("goes on as it was", self.await_words("waits for its disk|goes on as it was"))
        (self.folder / "revoked.txt").write_text("dcs\n")
        eventually(lambda: self.is_turned_away("has been revoked", "--access", client))
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://127.0.0.1:{self.port}/metrics", timeout=5) as page:
            self.assertIn(b"punctual_gateway_caught_up", page.read())
        self.fail_writes_beyond(resource.RLIM_INFINITY)
        eventually(lambda: "kept its place" in self.attempt("restart", self.folder)[0]["text"])
