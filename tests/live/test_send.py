"""A command goes to the plant, the flow and the range that the operator means."""
import os
import shutil
import signal
import subprocess
import time
from itertools import groupby
from pathlib import Path

from live_plant import FLOWS, GATEWAYS, ServingTest, children_of, eventually


class Send(ServingTest):
    def receipts(self, *names: str) -> list[tuple[str, float]]:
        return [(row["flow"], row["value"]) for row in self.attempt("history", "--kind", "receipts", *names)]

    def test_a_name_keeps_its_brackets_and_the_environment_leads_to_no_other_plant(self) -> None:
        (self.plant / "flows.csv").write_text(FLOWS + "[PV-1.OUT],PV-1,down,250,500,0.9\n")
        other = self.scratch / "other"
        shutil.copytree(self.plant, other)
        self.run_plant()
        self.assertIn("PUNCTUAL_STATE", self.punctual("send", other, "PV-1.OUT", "1", status=2))
        self.provision_other()
        os.environ["PUNCTUAL_ACCESS"] = str(self.state / "clients/operator")
        self.assertIn("PUNCTUAL_ACCESS", self.punctual("send", "--state", "other-state", "PV-1.OUT", "2", status=2))
        self.punctual("provision", "other", "--addresses", self.state / "addresses.toml", "--state", "twin-state")
        self.assertIn("PUNCTUAL_ACCESS", self.punctual("send", "--state", "twin-state", "PV-1.OUT", "4", status=2))
        self.punctual("send", self.plant, "[PV-1.OUT]", "3", "--wait", "60")
        self.assertEqual(self.receipts(), [("[PV-1.OUT]", 3)])
        del os.environ["PUNCTUAL_STATE"]
        self.assertIn("[PV-1.OUT]", self.punctual("history", self.plant, "--kind", "receipts"))
        self.assertIn("PUNCTUAL_ACCESS", self.punctual("send", other, "PV-1.OUT", "5", status=2))
        self.assertIn("PUNCTUAL_ACCESS", self.punctual("controller", other, "--for", "1", status=2))

    def provision_other(self) -> None:
        ports = [f'{name} = "127.0.0.1:{self.free_port()}"' for name in ("air", "GW-1", "GW-2", "GW-3")]
        (self.scratch / "other.toml").write_text("\n".join([ports[0], "[gateways]", *ports[1:]]))
        self.punctual("provision", "other", "--addresses", "other.toml", "--state", "other-state")

    def test_a_value_may_begin_with_a_minus_and_a_point(self) -> None:
        self.run_plant()
        self.punctual("send", "PV-1.OUT", "-.5", "--wait", "60")
        self.assertEqual(self.receipts(), [("PV-1.OUT", -0.5)])

    def test_it_moves_a_valve_whose_flash_takes_longer_than_the_deadline(self) -> None:
        self.provision()
        self.start("air", self.plant, "--folder", self.state / "air")
        for name in GATEWAYS:
            self.start("gateway", self.state / "gateways" / name)
        syncs = "fsync,fdatasync"
        self.start("-D", "-f", "--seccomp-bpf", "-o", os.devnull, "-e", f"trace={syncs}",
                   "-e", f"inject={syncs}:delay_exit=600ms", os.environ["PUNCTUAL"], "devices",
                   self.state / "devices", "PV-1", program=Path("strace"))
        self.punctual("send", "PV-1.OUT", "1", "--wait", "60")
        self.assertEqual(self.receipts(), [("PV-1.OUT", 1)])
        self.assertEqual([row["value"] for row in self.attempt("history", "--kind", "commands")], [1])

    def test_a_signal_loses_neither_the_outcome_nor_the_row(self) -> None:
        (self.plant / "flows.csv").write_text(FLOWS.replace("down,250,500,", "down,250,60000,"))
        valve = children_of(self.run_plant())["PV-1"]
        self.punctual("send", "PV-1.OUT", "1", "--wait", "60")
        os.kill(valve, signal.SIGSTOP)
        self.addCleanup(os.kill, valve, signal.SIGCONT)
        send = self.start("send", "PV-1.OUT", "2", "--take-over", "--wait", "60")
        self.assertRaises(subprocess.TimeoutExpired, send.wait, 3)
        send.terminate()
        said = send.communicate(timeout=30)[0]
        self.assertEqual(send.returncode, 1)
        self.assertRegex(said, "unknown|not_sent")
        rows = [row["value"] for row in self.attempt("history", "--kind", "commands")]
        self.assertEqual(rows, [1, 2] if "unknown" in said else [1])

    def test_a_break_of_a_few_seconds_at_its_end_loses_no_row(self) -> None:
        (self.plant / "flows.csv").write_text(FLOWS.replace("down,250,500,", "down,250,4000,"))
        parts = children_of(self.run_plant())
        self.punctual("send", "PV-1.OUT", "1", "--wait", "60")
        for name in ("PV-1", *GATEWAYS):
            self.addCleanup(os.kill, parts[name], signal.SIGCONT)
        os.kill(parts["PV-1"], signal.SIGSTOP)
        send = self.start("send", "PV-1.OUT", "2", "--take-over", "--wait", "60")
        self.assertRaises(subprocess.TimeoutExpired, send.wait, 3)
        for name in GATEWAYS:
            os.kill(parts[name], signal.SIGSTOP)
        send.terminate()
        self.assertRaises(subprocess.TimeoutExpired, send.wait, 4)
        for name in GATEWAYS:
            os.kill(parts[name], signal.SIGCONT)
        sent = [1, 2] if "unknown" in send.communicate(timeout=30)[0] else [1]
        eventually(lambda: [row["value"] for row in self.attempt("history", "--kind", "commands")] == sent)

    def test_a_max_that_comes_while_it_waits_holds(self) -> None:
        self.run_plant()
        controller = self.start_controller()
        send = subprocess.Popen([os.environ["PUNCTUAL"], "send", "PV-1.OUT", "95", "--wait", "60"],
                                stderr=subprocess.PIPE, text=True)
        self.enterContext(send)
        self.addCleanup(send.kill)
        eventually(lambda: len(os.listdir(f"/proc/{send.pid}/fd")) > 6)
        (self.plant / "flows.csv").write_text(FLOWS.replace(",q\n", ",q,max\n").rstrip() + ",80\n")
        self.punctual("apply", self.plant)
        self.finish(controller, interrupt=True)
        self.assertIn("is over its max of 80", send.communicate(timeout=90)[1])
        self.assertNotIn(("PV-1.OUT", 95), self.receipts())

    def test_a_flow_that_is_removed_while_it_waits_is_named(self) -> None:
        self.run_plant("--without", "PV-1")
        send = subprocess.Popen([os.environ["PUNCTUAL"], "send", "PV-1.OUT", "95", "--wait", "60", "--take-over"],
                                stderr=subprocess.PIPE, text=True)
        self.enterContext(send)
        self.addCleanup(send.kill)
        eventually(lambda: len(os.listdir(f"/proc/{send.pid}/fd")) > 6)
        (self.plant / "flows.csv").write_text(FLOWS.replace("PV-1.OUT,PV-1,down,250,500,0.9\n", ""))
        self.punctual("apply", self.plant)
        self.assertIn("PV-1.OUT", send.communicate(timeout=90)[1])
        self.assertEqual(send.returncode, 2)

    def test_a_hold_keeps_a_valve_past_its_watchdog_and_gives_it_back(self) -> None:
        self.run_plant()
        self.start_controller()
        hold = self.start("send", "PV-1.OUT", "7", "--take-over", "--hold")
        # The watchdog's time is nine periods.
        eventually(lambda: self.receipts().count(("PV-1.OUT", 7)) > 12)
        self.assertIn("confirmed", self.finish(hold, interrupt=True))
        eventually(lambda: self.receipts()[-1] != ("PV-1.OUT", 7))
        outcomes = [row["outcome"] for row in self.attempt("history", "PV-1.OUT")]
        self.assertNotIn("fail_safe", outcomes[outcomes.index("confirmed"):])

    def test_a_hold_ends_when_its_time_is_up_or_another_takes_the_valve_or_its_limit_falls(self) -> None:
        self.run_plant()
        self.assertIn("confirmed", self.punctual("send", "PV-1.OUT", "1", "--for", "0", "--wait", "60"))
        first = self.start("send", "PV-1.OUT", "2", "--hold", "--wait", "60")
        eventually(lambda: ("PV-1.OUT", 2) in self.receipts())
        second = self.start("send", "PV-1.OUT", "3", "--hold", "--take-over")
        self.assertEqual(first.wait(60), 1)
        eventually(lambda: ("PV-1.OUT", 3) in self.receipts())
        (self.plant / "flows.csv").write_text(FLOWS.replace(",q\n", ",q,max\n").replace("250,500,0.9", "250,500,0.9,2"))
        self.punctual("apply", self.plant)
        self.assertEqual(second.wait(60), 1)

    def test_a_promised_takeover_keeps_the_valve_in_place_until_its_command(self) -> None:
        (self.plant / "flows.csv").write_text(FLOWS.replace(",q\n", ",q,watchdog_ms\n").rstrip() + ",900\n")
        self.run_plant()
        self.start("send", "PV-1.OUT", "7", "--hold", "--wait", "60")
        eventually(self.receipts)
        self.punctual("send", "PV-1.OUT", "5", "--take-over", "--promised", "--wait", "60")
        moves = [row["value"] if row["outcome"] != "fail_safe" else "fail_safe"
                 for row in self.attempt("history", "PV-1.OUT")]
        self.assertEqual(set(moves[moves.index(7):moves.index(5)]), {7})

    def test_a_promised_takeover_repeats_no_command_that_nobody_keeps_sending(self) -> None:
        (self.plant / "flows.csv").write_text(FLOWS.replace(",q\n", ",q,watchdog_ms\n").rstrip() + ",600000\n")
        self.run_plant()
        self.punctual("send", "PV-1.OUT", "80", "--wait", "60")
        time.sleep(3)
        self.punctual("send", "PV-1.OUT", "0", "--take-over", "--promised", "--wait", "60")
        self.assertEqual([row["value"] for row in self.attempt("history", "--kind", "commands")], [80, 0])

    def test_a_promised_takeover_goes_back_to_no_command_that_was_replaced(self) -> None:
        (self.plant / "flows.csv").write_text(FLOWS.replace("down,250,", "down,50,"))
        self.run_plant()
        for _ in range(3):
            controller = self.start_controller()
            self.punctual("send", "PV-1.OUT", "5", "--take-over", "--promised", "--wait", "60")
            self.finish(controller, interrupt=True)
        moves = [value for value, _ in groupby(row["value"] for row in self.attempt("history", "--kind", "receipts"))]
        stand_ins = [value for value in moves if value != 5]
        self.assertGreater(len(stand_ins), 3)
        self.assertEqual(len(stand_ins), len(set(stand_ins)), moves)

    def test_a_hold_that_is_out_of_patience_sends_nothing(self) -> None:
        self.run_plant()
        self.punctual("send", "PV-1.OUT", "1", "--wait", "60")
        # The term takes a moment, in which a single command would wait and then go.
        for wait in "0", "0.01", "0.02", "0.05", "0.1", "0.2":
            done = subprocess.run([os.environ["PUNCTUAL"], "send", "PV-1.OUT", "2", "--for", "0", "--wait", wait],
                                  capture_output=True, text=True)
            self.assertTrue("not_sent" in done.stdout or "no longer held" in done.stderr, done)

    def test_a_hold_outlasts_a_power_cut_from_which_one_gateway_returns_first(self) -> None:
        self.provision()
        self.start("air", self.plant, "--folder", self.state / "air")
        self.start("devices", self.state / "devices", "PV-1")
        gateways = [self.start("gateway", self.state / "gateways" / name) for name in GATEWAYS]
        hold = self.start("send", "PV-1.OUT", "2", "--hold", "--wait", "60")
        eventually(self.receipts)
        for gateway in gateways:
            gateway.kill()
            gateway.wait()
        self.start("gateway", self.state / "gateways" / GATEWAYS[0])
        one_more = [os.environ["PUNCTUAL"], "send", "PV-1.OUT", "3"]
        eventually(lambda: "turn this client away" in subprocess.run(one_more, capture_output=True, text=True).stderr)
        for name in GATEWAYS[1:]:
            self.start("gateway", self.state / "gateways" / name)
        before = len(eventually(self.receipts))
        eventually(lambda: len(self.receipts()) > before or hold.poll())
        self.assertIsNone(hold.poll())

    def test_a_hold_outlasts_a_fence_that_no_controller_has(self) -> None:
        """As a device shows on restarting, if it keeps one fence for all its valves."""
        self.run_plant("--without", "PV-1")
        device = self.start("devices", self.state / "devices", "PV-1")
        hold = self.start("send", "PV-1.OUT", "2", "--hold", "--wait", "60")
        eventually(self.receipts)
        device.kill()
        device.wait()
        counter = next(each for each in self.state.glob("devices/*.boot") if "next serial" in each.read_text())
        counter.write_text(counter.read_text()[:-21] + f"{(5000 << 36) + 1:020}\n")
        self.start("devices", self.state / "devices", "PV-1")
        eventually(lambda: hold.poll() or any(row["serial"] > 5000 << 36
                                              for row in self.attempt("history", "--kind", "receipts")))
        self.assertIsNone(hold.poll())

    def test_a_hold_ends_when_its_credential_is_revoked(self) -> None:
        self.run_plant()
        access = self.punctual("credential", "shift", "--command").splitlines()[0]
        hold = self.start("send", "--access", access, "PV-1.OUT", "2", "--hold", "--wait", "60")
        eventually(self.receipts)
        self.punctual("credential", "shift", "--revoke")
        self.assertEqual(hold.wait(60), 1)
