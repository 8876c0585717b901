"""Outages after which flows were once held out for misses that never happened."""
import csv
import json
from pathlib import Path
from typing import Any

from program import ProgramTest

CASES = Path(__file__).resolve().parent


class AssumedMisses(ProgramTest):
    def run_case(self, case: str, seed: int) -> dict[str, Any]:
        self.record = self.scratch / f"{case}-{seed}"
        report: dict[str, Any] = json.loads(self.punctual(
            "sim", CASES / case, CASES / case / "scenarios/s.toml", f"--seed={seed}", "--json",
            "--record", self.record))
        self.assertEqual(report["broken"], {})
        return report

    def rows(self, name: str) -> list[dict[str, str]]:
        with open(self.record / f"{name}.csv", newline="") as file:
            return list(csv.DictReader(file))

    def promised_misses(self, flow: str, arrivals: str) -> int:
        """By the record alone. The last two messages may still be on their way."""
        states = [(int(row["t_us"]), row["state"]) for row in self.rows("status") if row["flow"] == flow]
        arrived = {row["payload"] for row in self.rows(arrivals) if row["flow"] == flow}
        sent = [row for row in self.rows("sent") if row["flow"] == flow][:-2]
        lost = [int(row["t_us"]) for row in sent if row["payload"] not in arrived]
        return sum(["pending", *(state for since, state in states if since <= at)][-1] == "admitted" for at in lost)

    def budgets_left(self) -> dict[str, int]:
        return {row["flow"]: int(row["budget_left"]) for row in self.rows("paths")}

    def test_a_long_outage_of_all_gateways_costs_a_gas_detector_only_what_it_missed(self) -> None:
        # On the second seed, three of them send a reading in the moment before their marks.
        for seed in (1, 3):
            self.run_case("long-absent-root", seed)
            left = self.budgets_left()
            for flow in self.rows("flows"):
                if flow["q"] == "0.999":
                    with self.subTest(seed=seed, flow=flow["flow"]):
                        missed = self.promised_misses(flow["flow"], "delivered")
                        self.assertEqual(left[flow["flow"]], 2 - missed)
                        self.assertEqual(flow["held"], "0" if missed else "1")

    def test_a_valve_is_marked_before_the_command_that_no_gateway_can_take(self) -> None:
        self.run_case("time-source-loop", 1)
        for flow in ("B3.OUT", "B6.OUT"):
            sent = {row["t_us"] for row in self.rows("sent") if row["flow"] == flow}
            marks = [row["t_us"] for row in self.rows("status") if row["flow"] == flow and row["cause"] == "no_gateway"]
            self.assertGreaterEqual(len(marks), 3)
            self.assertFalse(sent.intersection(marks))
            self.assertGreaterEqual(self.budgets_left()[flow], 20 - self.promised_misses(flow, "confirmed") - 1)
