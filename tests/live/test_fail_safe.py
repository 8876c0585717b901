"""A valve goes 60, 0, 100, 0, and every interface says so."""
import contextlib
import csv
import json
import os
import signal
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

from live_plant import FLOWS, GATEWAYS, ServingTest, children_of, eventually

sys.path.insert(0, str(Path(os.environ["PUNCTUAL_BUILD"]) / "python"))
import punctual  # noqa: E402

VALVE = "PV-1.OUT"
MOVES = [(0, "fail_safe"), (60, "good"), (0, "fail_safe"), (100, "good"), (0, "fail_safe")]


class FailSafe(ServingTest):
    def setUp(self) -> None:
        super().setUp()
        (self.plant / "flows.csv").write_text(FLOWS.replace(",q\n", ",q,fail_safe_value\n").rstrip() + ",0\n")
        self.plant_run = self.run_plant()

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

    def restart(self) -> None:
        """As after a power cut."""
        for process in [self.plant_run.pid, *children_of(self.plant_run).values()]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process, signal.SIGKILL)
        self.plant_run.wait()
        self.plant_run = self.run_plant()

    def has_unreported_actions(self) -> bool:
        return any(int(note.read_text().split()[-1]) % 2 for note in self.state.glob("devices/*.*.note"))

    def test_history_warns_only_of_the_time_in_which_a_restart_lost_an_action(self) -> None:
        eventually(lambda: len(self.attempt("history", VALVE)) == 1 and not self.has_unreported_actions())
        self.restart()
        eventually(lambda: len(self.attempt("history", VALVE)) == 2 and not self.has_unreported_actions())
        whole_until = datetime.now(UTC) - timedelta(seconds=2)
        self.start_controller()
        eventually(lambda: not self.has_unreported_actions())
        for gateway in GATEWAYS:
            os.kill(children_of(self.plant_run)[gateway], signal.SIGSTOP)
        eventually(self.has_unreported_actions)
        self.restart()
        whole_from = datetime.now(UTC) + timedelta(seconds=1)
        eventually(lambda: not self.has_unreported_actions() and datetime.now(UTC) > whole_from)
        for question in [VALVE], list[str]():
            self.assertIn("forgot fail-safe actions", self.punctual("history", *question, status=1))
            self.punctual("history", *question, "--to", whole_until.isoformat())
            self.punctual("history", *question, "--from", whole_from.isoformat())
        with punctual.connect(self.state / "clients/operator") as plant:
            with self.assertRaisesRegex(punctual.IncompleteHistory, "forgot fail-safe actions"):
                list(plant.history(VALVE))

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
