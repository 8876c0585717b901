"""Gateways that are restarted while the plant runs."""
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import time
from pathlib import Path

from cores import reserves_cores
from live_plant import GATEWAYS, ServingTest, children_of, eventually, rows, state_of
from program import SOURCE


def tcp_links(process: int) -> int:
    try:
        sockets = {os.readlink(file) for file in Path(f"/proc/{process}/fd").iterdir()}
    except OSError:
        return 0
    table = map(str.split, Path("/proc/net/tcp").read_text().splitlines()[1:])
    return sum(row[3] == "01" and f"socket:[{row[9]}]" in sockets for row in table)


class UnderRun(ServingTest):
    @reserves_cores(4)
    def test_the_pilot_keeps_its_loops(self) -> None:
        self.plant = SOURCE / "plants/pilot"
        self.scenario.write_text("duration_s = 43\nscore = [24, 40]\n")
        zero = time.time() + 3
        run = self.start("run", self.plant, self.scenario, "--state", self.state, "--record", self.record, "--json",
                         f"--start-at={zero}", "--device-processes=2")
        time.sleep(zero + 25 - time.time())
        processes = children_of(run)
        self.assertEqual([(line["gateway"], line["kept_place"]) for line in self.attempt("restart")],
                         [(name, True) for name in GATEWAYS])
        self.assertLess(time.time(), zero + 38, "the restarts were not all within the scored seconds")
        self.assertEqual(children_of(run), processes)
        summary = json.loads(self.finish(run))
        self.audit()
        self.assertEqual(summary["loops_held"], 3, [row for row in rows(self.record / "status.csv") if row["reason"]])

    def test_gateways_are_stopped_in_turn_and_no_flow_is_marked(self) -> None:
        run = self.run_plant()
        controller = self.start_controller()
        first = eventually(lambda: self.readings("PT-1.PV"))[0]
        for name in GATEWAYS:
            gateway = children_of(run)[name]
            os.kill(gateway, signal.SIGTERM)
            eventually(lambda: children_of(run).get(name, gateway) != gateway)
            time.sleep(5)
        self.assertEqual(self.changes_of_state(controller), set())
        self.assertIn(first["serial"], [row["serial"] for row in self.attempt("history", "PT-1.PV")])
        self.assertIn("neither a gateway's folder", self.punctual("restart", "GW-9", status=2))

    def test_a_gateway_hands_its_devices_over_before_it_stays_away(self) -> None:
        self.start("run", self.plant, "--state", self.state, "--without", "GW-1")
        eventually((self.state / "air/air.sock").exists)
        gateway = self.start("gateway", self.state / "gateways/GW-1")
        eventually(self.readings)
        controller = self.start_controller()
        time.sleep(5)
        gateway.send_signal(signal.SIGUSR1)
        self.assertEqual(gateway.wait(20), 0)
        time.sleep(4)
        self.assertEqual(self.changes_of_state(controller), set())

    def test_a_restart_does_not_cancel_a_stop(self) -> None:
        self.start("run", self.plant, "--state", self.state, "--without", "GW-1")
        eventually((self.state / "air/air.sock").exists)
        gateway = self.start("gateway", self.state / "gateways/GW-1")
        self.start_controller()
        time.sleep(5)
        gateway.send_signal(signal.SIGUSR1)
        time.sleep(0.05)
        gateway.send_signal(signal.SIGUSR2)
        self.assertEqual(gateway.wait(30), 0)


class ByItself(ServingTest):
    """GW-1 runs from a program that can be replaced, and no other gateway hears the devices."""

    def setUp(self) -> None:
        super().setUp()
        devices = self.plant / "devices.csv"
        devices.write_text(devices.read_text().replace("gateway,10,0", "gateway,9000,0").replace(",0,10", ",0,9000"))
        self.program = self.scratch / "punctual"
        self.folder = self.state / "gateways/GW-1"
        shutil.copy(os.environ["PUNCTUAL"], self.program)
        self.running = self.start("run", self.plant, "--state", self.state, "--without", "GW-1")
        eventually((self.state / "air/air.sock").exists)
        self.gateway = self.start_gateway()

    def start_gateway(self) -> subprocess.Popen[str]:
        gateway = self.start("gateway", self.folder, "--metrics", str(self.free_port()), program=self.program)
        eventually(self.readings)
        return gateway

    def install(self, content: bytes) -> None:
        self.program.unlink()
        self.program.write_bytes(content)
        self.program.chmod(0o700)

    def restart_half_way(self) -> tuple[int, Path]:
        """The new program does not load until a line is written to the pipe. Returns the deputy and the pipe."""
        pipe = self.scratch / "pipe"
        os.mkfifo(pipe)
        self.install(f'#!/bin/sh\ntest "$2" = --check || read line < {shlex.quote(str(pipe))}\n'
                     f'exec {shlex.quote(os.environ["PUNCTUAL"])} "$@"\n'.encode())
        self.gateway.send_signal(signal.SIGUSR2)
        eventually(lambda: Path(f"/proc/{self.gateway.pid}/cmdline").read_text().startswith("/bin/sh"))
        (deputy,) = children_of(self.gateway).values()
        return deputy, pipe

    def assert_kept(self, seen: list[dict[str, object]]) -> None:
        kept = {row["serial"] for row in self.attempt("history", "PT-1.PV")}
        self.assertLessEqual({reading["serial"] for reading in seen}, kept)

    def test_it_becomes_the_installed_program_unless_that_is_broken(self) -> None:
        controller = self.start_controller()
        for broken in (b"", b"#!/bin/sh\nexit 3\n"):
            self.install(broken)
            self.assertIn("goes on as it was", self.attempt("restart", self.folder)[0]["text"])
        self.install(Path(os.environ["PUNCTUAL"]).read_bytes())
        for _ in range(2):
            self.assertIn("kept its place", self.punctual("restart", self.folder))
        self.assertTrue(self.program.samefile(f"/proc/{self.gateway.pid}/exe"))
        self.assertEqual(children_of(self.gateway), {})
        time.sleep(2)
        self.assertEqual(self.changes_of_state(controller), set())
        self.finish(self.gateway, interrupt=True)

    def test_its_deputy_serves_for_as_long_as_the_new_program_takes(self) -> None:
        controller = self.start_controller()
        deputy, pipe = self.restart_half_way()
        seen = eventually(lambda: self.readings("PT-1.PV"))
        time.sleep(2)
        pipe.write_text("\n")
        eventually(lambda: not state_of(deputy))
        time.sleep(2)
        self.assertEqual(self.changes_of_state(controller), set())
        self.assert_kept(seen)

    def test_the_new_program_has_its_links_before_its_deputy_gives_any_up(self) -> None:
        self.start_controller()
        standby = self.start("controller", "--standby")
        eventually(lambda: tcp_links(standby.pid) >= len(GATEWAYS))
        eventually(self.readings)
        deputy, pipe = self.restart_half_way()
        # The new program waits a while for its call.
        standby.send_signal(signal.SIGSTOP)
        pipe.write_text("\n")
        # Those to the air, the peers and the controller.
        eventually(lambda: tcp_links(self.gateway.pid) >= 4)
        self.assertGreaterEqual(tcp_links(deputy), 4)

    def test_it_counts_as_away_while_its_deputy_reaches_one_disk(self) -> None:
        self.start_controller()
        peer = children_of(self.running)["GW-3"]
        os.kill(peer, signal.SIGSTOP)
        self.addCleanup(os.kill, peer, signal.SIGCONT)
        outcome = self.folder / "restart.outcome"
        outcome.unlink(missing_ok=True)
        _, pipe = self.restart_half_way()
        time.sleep(4)
        pipe.write_text("\n")
        eventually(outcome.exists)
        away = eventually(lambda: re.search(rb"after (\d+) ms away", outcome.read_bytes()))
        self.assertGreater(int(away[1]), 2000)

    def test_it_starts_afresh_if_its_deputy_hangs(self) -> None:
        deputy, pipe = self.restart_half_way()
        seen = eventually(lambda: self.readings("PT-1.PV"))
        os.kill(deputy, signal.SIGSTOP)
        pipe.write_text("\n")
        eventually(lambda: not state_of(deputy))
        eventually(self.readings)
        self.assert_kept(seen)

    def test_its_deputy_dies_with_it(self) -> None:
        deputy, _ = self.restart_half_way()
        seen = eventually(lambda: self.readings("PT-1.PV"))
        self.gateway.kill()
        eventually(lambda: not state_of(deputy))
        self.install(Path(os.environ["PUNCTUAL"]).read_bytes())
        self.start_gateway()
        self.assert_kept(seen)

    def test_a_place_serves_only_the_very_next_start(self) -> None:
        self.finish(self.gateway, interrupt=True)
        place = (self.folder / "place").read_bytes()
        with self.start_gateway() as gateway:
            gateway.kill()
        outcome = self.folder / "restart.outcome"
        outcome.unlink(missing_ok=True)
        (self.folder / "place").write_bytes(place)
        self.start_gateway()
        eventually(outcome.exists)
        self.assertIn(b"another start has come between", outcome.read_bytes())
