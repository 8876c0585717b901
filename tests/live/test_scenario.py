import contextlib
import json
import os
import signal
import time

from live_plant import FLOWS, GATEWAYS, LiveTest, children_of, eventually, rows, state_of

EVERY_EVENT = """duration_s = 24
score = [5, 21]
event = [
  { type = "alarm", at_s = 5, for_s = 10, period_ms = 100, flows = ["PT-1.PV"] },
  { type = "open", at_s = 3, for_s = 12, flows = ["PT-3.PV"] },
  { type = "loss", at_s = 4, for_s = 2, drop = 0.1, corrupt = 0.01 },
  { type = "interference", at_s = 4, x_m = 50, y_m = 50, power_dbm = 0, channels = [11], on_ms = 5, off_ms = 20 },
  { type = "obstruct", at_s = 6, for_s = 1, loss_db = 10, devices = ["PV-1"] },
  { type = "pause", at_s = 6, for_s = 3, devices = ["PT-2", "GW-3"] },
  { type = "power_off", at_s = 10, for_s = 1, disk = "empty", devices = ["GW-1", "PT-2"] },
  { type = "clock_step", at_s = 12, ms = -5000, devices = ["GW-2"] },
  { type = "slow_disk", at_s = 13, for_s = 1, sync_ms = 400, devices = ["GW-2"] },
  { type = "partition", at_s = 14, for_s = 3, sides = [["controller"], ["GW-1", "GW-2", "GW-3"]] },
]
"""


class Scenarios(LiveTest):
    def test_every_kind_of_event_is_played_and_the_audit_passes(self) -> None:
        self.scenario.write_text(EVERY_EVENT)
        run = self.start("run", self.plant, self.scenario, "--record", self.record, "--json")
        first = eventually(lambda: found if {"PT-2", "GW-1", "GW-3"} <= set(found := children_of(run)) else None)
        eventually(lambda: state_of(first["PT-2"]) == state_of(first["GW-3"]) == "T")
        eventually(lambda: not state_of(first["GW-1"]) and children_of(run).get("GW-1"))
        summary = json.loads(self.finish(run))

        self.assertEqual(self.audit()["promised_share"], summary["promised_share"])
        self.assertEqual(summary["processes"], 9)
        self.assertEqual(summary["other"]["cluster"]["unplanned_restarts"], 0)
        seconds = {int(row["t_us"]) // 1_000_000 for row in rows(self.record / "delivered.csv")}
        self.assertFalse(seconds & {15, 16}, "the partition let something through")
        self.assertTrue(min(seconds) < 14 and max(seconds) > 17, seconds)
        self.assertTrue(rows(self.record / "confirmed.csv"))
        for gateway in GATEWAYS:
            self.assertTrue((self.record / "stored" / f"{gateway}.csv").exists())
        self.assertEqual(list((self.scratch / "home/punctual").iterdir()), [])

    def test_settle_puts_the_scenario_off_in_every_process(self) -> None:
        self.scenario.write_text('duration_s = 8\n'
                                 'event = [{ type = "open", at_s = 1, flows = ["PT-3.PV", "PV-1.OUT"] }]\n')
        ran = json.loads(self.finish(self.start("run", self.plant, self.scenario, "--settle=4", "--record", self.record,
                                                "--json")))
        for flow in ("PT-3.PV", "PV-1.OUT"):
            sent_s = [int(row["t_us"]) / 1e6 for row in rows(self.record / "sent.csv") if row["flow"] == flow]
            self.assertTrue(min(sent_s) >= 5 and max(sent_s) > 8, sent_s)
        judged = self.finish(self.start("report", self.plant, self.scenario, self.record, "--settle=4", "--json"))
        self.assertEqual(json.loads(judged)["promised_share"], ran["promised_share"])
        self.assertEqual(ran["score_s"], [4, 12])

    def test_commands_that_are_in_flight_at_the_end_get_their_rows(self) -> None:
        (self.plant / "flows.csv").write_text(FLOWS.replace("down,250,500", "down,250,20000"))
        self.scenario.write_text('duration_s = 10\nevent = [{ type = "power_off", at_s = 6, devices = ["PV-1"] }]\n')
        state = self.scratch / "state"
        self.finish(self.start("run", self.plant, self.scenario, "--state", state, "--record", self.record))
        sent = [row["payload"] for row in rows(self.record / "sent.csv") if row["flow"] == "PV-1.OUT"]
        self.start("run", self.plant, "--state", state)
        kept = eventually(lambda: self.attempt("history", "--state", state, "--kind=commands", "PV-1.OUT"))
        # The first few are turned down, before it has charge of the valve.
        self.assertEqual([row["payload"] for row in kept], sent[sent.index(kept[0]["payload"]):])

    def test_runs_at_the_same_time_do_not_collide(self) -> None:
        self.scenario.write_text("duration_s = 8\n")
        runs = [self.start("run", self.plant, self.scenario, "--json", f"--device-processes={n}") for n in (7, 1)]
        for run, processes in zip(runs, (9, 6)):
            summary = json.loads(self.finish(run))
            self.assertEqual(summary["processes"], processes)
            self.assertGreater(summary["on_time_share"], 0)

    def test_a_killed_run_leaves_no_process_not_even_a_stopped_one(self) -> None:
        self.scenario.write_text('duration_s = 600\nevent = [{ type = "pause", at_s = 0.5, devices = ["PT-1"] }]\n')
        for way, status in (signal.SIGKILL, -signal.SIGKILL), (signal.SIGINT, 3):
            run = self.start("run", self.plant, self.scenario)
            eventually(lambda: state_of(children_of(run).get("PT-1", 0)) == "T")
            children = children_of(run)
            self.assertEqual(len(children), 9)
            run.send_signal(way)
            self.assertEqual(run.wait(), status)
            eventually(lambda: not any(map(state_of, children.values())))

    def test_a_machine_that_falls_behind_says_so(self) -> None:
        self.scenario.write_text("duration_s = 8\n")
        run = self.start("run", self.plant, self.scenario, "--record", self.record)
        air = os.pidfd_open(eventually(lambda: children_of(run).get("air")))
        self.addCleanup(os.close, air)
        with contextlib.suppress(ProcessLookupError):
            while run.poll() is None:
                for way, lasts_s in (signal.SIGSTOP, 0.02), (signal.SIGCONT, 0.001):
                    signal.pidfd_send_signal(air, way)
                    time.sleep(lasts_s)
        self.assertIn("too slow", self.finish(run))
        self.assertEqual(self.audit()["broken"], {})
