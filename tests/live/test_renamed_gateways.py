"""Every gateway gets another name, and with it an empty disk."""
import contextlib
import os
import shutil
import socket
import subprocess
import time
import urllib.request

from live_plant import GATEWAYS, LiveTest, eventually


class RenamedGateways(LiveTest):
    def setUp(self) -> None:
        super().setUp()
        self.state = self.provision()
        self.access = self.state / "clients/operator"
        self.names = list(GATEWAYS)
        parts = [self.start("air", self.plant, "--folder", self.state / "air"),
                 self.start("devices", self.state / "devices"), *self.run_gateways()]
        eventually(lambda: self.readings("--access", self.access))
        for part in parts[1::-1]:
            self.finish(part, interrupt=True)
        self.rows = set(self.history().stdout.splitlines())
        self.assertTrue(self.rows)
        for gateway in parts[2:]:
            self.finish(gateway, interrupt=True)

    def run_gateways(self) -> list[subprocess.Popen[str]]:
        """Returns once each has caught up."""
        ports = {name: self.free_port() for name in self.names}
        gateways = [self.start("gateway", self.state / "gateways" / name, f"--metrics={port}")
                    for name, port in ports.items()]
        eventually(lambda: all(map(has_caught_up, ports.values())))
        return gateways

    def history(self) -> subprocess.CompletedProcess[str]:
        return subprocess.run([os.environ["PUNCTUAL"], "history", "--access", self.access, "--kind=readings", "--json"],
                              capture_output=True, text=True)

    def rename(self, place: int, *options: str) -> None:
        self.names[place] = f"NEW-{place}"
        for file in self.scratch / "addresses.toml", self.plant / "devices.csv":
            file.write_text(file.read_text().replace(GATEWAYS[place], self.names[place]))
        self.punctual("provision", self.plant, "--addresses", "addresses.toml", "--state", "state", *options)
        (self.state / "gateways" / GATEWAYS[place]).rename(self.scratch / GATEWAYS[place])

    def test_one_at_a_time_keeps_the_history_whole(self) -> None:
        for place in range(len(GATEWAYS)):
            self.rename(place)
            gateways = self.run_gateways()
            answer = self.history()
            self.assertEqual(answer.returncode, 0, answer.stderr)
            self.assertLessEqual(self.rows, set(answer.stdout.splitlines()))
            for gateway in gateways:
                self.finish(gateway, interrupt=True)

    def test_folders_that_are_moved_away_before_the_repair_leave_a_loss_on_record(self) -> None:
        for place in range(len(GATEWAYS)):
            self.rename(place, "--recover")
        self.run_gateways()
        answer = self.history()
        self.assertEqual(answer.returncode, 1)
        self.assertIn("taken out of the plant", answer.stderr)

    def test_a_backup_that_is_older_than_another_gateway_catches_up_with_it(self) -> None:
        folder = self.state / "gateways/GW-2"
        shutil.copytree(folder, self.scratch / "backup")
        self.rename(0)
        for gateway in self.run_gateways():
            self.finish(gateway, interrupt=True)
        shutil.rmtree(folder)
        (self.scratch / "backup").rename(folder)
        self.run_gateways()

    def link_a_backup_to_a_newer_gateway(self, *newer_options: str) -> None:
        folder = self.state / "gateways/GW-2"
        shutil.copytree(folder, self.scratch / "backup")
        self.rename(0)
        for gateway in self.run_gateways():
            self.finish(gateway, interrupt=True)
        shutil.rmtree(folder)
        (self.scratch / "backup").rename(folder)
        port = self.free_port()
        self.start("gateway", folder, f"--metrics={port}")
        newer = self.start("gateway", self.state / "gateways" / self.names[0], *newer_options)
        eventually(lambda: is_one("serving", port))
        self.finish(newer, interrupt=True)

    def test_a_backup_links_to_a_newer_gateway_that_is_the_only_one_in_reach(self) -> None:
        self.link_a_backup_to_a_newer_gateway()

    def test_a_newer_gateway_notes_that_it_has_to_dial_a_backup_that_cannot_reach_it(self) -> None:
        self.link_a_backup_to_a_newer_gateway(f"--listen=127.0.0.1:{self.free_port()}")
        self.assertEqual((self.state / "gateways" / self.names[0] / "dialled").read_text(), "GW-2\n")

    def test_a_start_that_finds_its_port_taken_puts_nothing_in_doubt(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as taken:
            for name in GATEWAYS[:2]:
                for option in "--metrics", "--listen":
                    self.punctual("gateway", self.state / "gateways" / name,
                                  f"{option}=127.0.0.1:{taken.getsockname()[1]}", status=3)
        self.run_gateways()
        answer = self.history()
        self.assertEqual(answer.returncode, 0, answer.stderr)

    def test_a_start_that_fails_later_puts_nothing_in_doubt(self) -> None:
        (self.scratch / "file").touch()
        for name in GATEWAYS[:2]:
            folder = self.state / "gateways" / name
            self.punctual("gateway", folder, "--disk", self.scratch / "file/disk", status=3)
            (folder / "place").unlink()
            (folder / "place").mkdir()
            self.punctual("gateway", folder, status=3)
            (folder / "place").rmdir()
        self.run_gateways()
        answer = self.history()
        self.assertEqual(answer.returncode, 0, answer.stderr)

    def test_one_peer_confirms_a_restart_but_not_a_stop_and_a_start(self) -> None:
        folder, port = self.state / "gateways/GW-1", self.free_port()
        self.start("air", self.plant, "--folder", self.state / "air")
        first, _, third = self.run_gateways()
        self.finish(first, interrupt=True)
        first = self.start("gateway", folder, f"--metrics={port}")
        eventually(lambda: has_caught_up(port))
        self.finish(third, interrupt=True)
        self.assertIn("kept its place", self.punctual("restart", folder))
        eventually(lambda: has_caught_up(port))

        self.finish(first, interrupt=True)
        self.start("gateway", folder, f"--metrics={port}")
        eventually(lambda: is_one("serving", port))
        time.sleep(3)
        self.assertFalse(has_caught_up(port))

    def test_a_gateway_that_has_left_keeps_its_rows(self) -> None:
        gateways = self.run_gateways()
        controller = self.start("controller", "--access", self.access)
        rows = eventually(lambda: self.attempt("history", "--access", self.access, "--kind=gateways", GATEWAYS[0]))
        for part in controller, *gateways:
            self.finish(part, interrupt=True)
        self.rename(0)
        self.run_gateways()
        for names in (), (GATEWAYS[0],):
            self.assertIn(rows[0], self.attempt("history", "--access", self.access, "--kind=gateways", *names))

    def test_a_running_gateway_mends_a_mark_that_was_copied_over_its_own(self) -> None:
        self.run_gateways()
        mark = self.state / "gateways/GW-1/folder.mark"
        foreign = (self.state / "gateways/GW-2/folder.mark").read_bytes()
        mark.write_bytes(foreign)
        eventually(lambda: mark.read_bytes() != foreign)


def has_caught_up(port: int) -> bool:
    return is_one("caught_up", port)


def is_one(metric: str, port: int) -> bool:
    name = f"punctual_gateway_{metric}".encode()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError), opener.open(f"http://127.0.0.1:{port}/metrics", timeout=5) as page:
        return any(line.startswith(name) and float(line.split()[-1]) == 1 for line in page)
    return False
