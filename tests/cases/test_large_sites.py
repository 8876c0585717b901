"""Open bugs that only whole generated sites show. Any run that breaks a promise fails its test."""
import json
import sys
import tomllib
from pathlib import Path
from typing import Any

from known_issue import above, at_least, below, equal_to, expect_known_issue
from program import SOURCE, ProgramTest, event_text

# The scored seconds begin once a large plant has settled.
SHORT_RUN = "duration_s = 83\nscore = [60, 80]\n"


class Site(ProgramTest):
    kind = ""

    def setUp(self) -> None:
        super().setUp()
        self.call(sys.executable, SOURCE / "tools/make_plant.py", "uneven", self.kind, ".", "--seed=1")

    def events_of(self, scenario: str) -> list[dict[str, Any]]:
        events: list[dict[str, Any]] = tomllib.loads((self.scratch / f"scenarios/{scenario}.toml").read_text())["event"]
        return events

    def sim(self, events: list[dict[str, Any]], *arguments: str | Path) -> dict[str, Any]:
        (self.scratch / "short.toml").write_text(SHORT_RUN + "".join(map(event_text, events)))
        report: dict[str, Any] = json.loads(self.punctual("sim", ".", "short.toml", "--json", *arguments))
        self.assertEqual(report["broken"], {})
        return report


class Hall(Site):
    kind = "hall"

    def test_known_issue_its_loops_outlast_an_overload(self) -> None:
        report = self.sim(self.events_of("overload"))
        self.assertGreater(report["by_priority"]["0"], 0.95)
        expect_known_issue(report["loops_held"], right=equal_to(report["loops"]), at_worst=at_least(2))


class Works(Site):
    kind = "works"

    def test_known_issue_a_calm_plant_promises_what_arrives_on_time(self) -> None:
        report = self.sim([], "--set=radio.gateway_radios=2")
        self.assertGreater(report["on_time_share"], 0.98)
        expect_known_issue(report["on_time_share"] - report["promised_share"], right=below(0.02), at_worst=below(0.15))

    def test_known_issue_most_messages_are_promised_if_a_tenth_of_all_frames_is_lost(self) -> None:
        report = self.sim([{"type": "loss", "at_s": 0, "drop": 0.1}])
        self.assertGreater(report["on_time_share"], 0.85)
        expect_known_issue(report["promised_share"], right=above(0.85), at_worst=above(0.4))

    def test_known_issue_a_gateway_that_dies_a_minute_after_the_start_leaves_its_cell_a_way(self) -> None:
        report = self.sim([{"type": "power_off", "at_s": 55, "devices": ["GW-4"]}])
        expect_known_issue(report["on_time_share"], right=above(0.95), at_worst=above(0.7))
