"""A valve goes 60, 0, 100, 0, and every interface says so."""
import csv
import json
import os
import sys
from pathlib import Path

from live_plant import FLOWS, ServingTest, eventually

sys.path.insert(0, str(Path(os.environ["PUNCTUAL_BUILD"]) / "python"))
import punctual  # noqa: E402

VALVE = "PV-1.OUT"
MOVES = [(0, "fail_safe"), (60, "good"), (0, "fail_safe"), (100, "good"), (0, "fail_safe")]


class FailSafe(ServingTest):
    def setUp(self) -> None:
        super().setUp()
        (self.plant / "flows.csv").write_text(FLOWS.replace(",q\n", ",q,fail_safe_value\n").rstrip() + ",0\n")
        self.run_plant()

    def moves(self, *options: str) -> list[tuple[float, str]]:
        rows = csv.DictReader(self.punctual("history", VALVE, *options).splitlines())
        return [(float(row["value"]), row["quality"]) for row in rows]

    def test_history_and_watch_have_each_move(self) -> None:
        eventually(self.moves)
        watch = self.start("watch", VALVE, "--json")
        assert watch.stdout
        told = (event for event in map(json.loads, watch.stdout) if event["event"] == "fail_safe")
        with punctual.connect(self.state / "clients/operator") as plant:
            plant.subscribe(VALVE)
            watched = [next(told)]
            for position in "60", "100":
                self.punctual("send", VALVE, position)
                watched.append(next(told))
            eventually(lambda: plant.status(VALVE).failed_safe, 2)
            events = [event for event in plant.events(1) if isinstance(event, punctual.FailSafe)]
            self.assertEqual([event.value for event in events[-2:]], [0, 0])
            self.assertEqual([(row.value, row.quality) for row in plant.history(VALVE)], MOVES)
            self.assertEqual([(row.value, row.outcome) for row in plant.command_history(VALVE)],
                             [(value, quality.replace("good", "confirmed")) for value, quality in MOVES])
        self.assertEqual(self.moves(), MOVES)
        self.assertEqual(self.moves("--kind", "receipts"), MOVES[1::2])
        self.assertEqual(self.moves("--kind", "fail-safes"), MOVES[::2])
        self.assertEqual([event["value"] for event in watched], [0, 0, 0])

    def test_readings_are_good_only_while_their_flow_is_admitted(self) -> None:
        self.start_controller()
        eventually(lambda: "good" in {row["quality"] for row in self.attempt("history", "PT-1.PV")})
        admitted = next(row for row in self.attempt("history", "PT-1.PV", "--kind", "status")
                        if row["state"] == "admitted")
        self.assertEqual({row["quality"] for row in self.attempt("history", "PT-1.PV", "--to", admitted["time"])},
                         {"degraded"})
        with punctual.connect(self.state / "clients/operator") as plant:
            qualities = [row.quality for row in plant.history("PT-1.PV")]
        self.assertEqual((qualities[0], qualities[-1]), ("degraded", "good"))
