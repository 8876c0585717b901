"""Bugs that only whole generated sites show. Any run that breaks a promise fails its test."""
import sys
import tomllib
from collections.abc import Callable
from typing import Any

from case_test import Report, on_time_share, share, valves_share
from cores import reserves_cores
from known_issue import above, at_least, below, equal_to
from program import SOURCE, ProgramTest, event_text
from seed_gates import FIRST_SEED, Gate, expect_on_most_seeds, expect_on_some_seeds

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

    def write(self, events: list[dict[str, Any]]) -> None:
        (self.scratch / "short.toml").write_text(SHORT_RUN + "".join(map(event_text, events)))

    def play(self, measure: Callable[[Report], float], *options: str) -> Callable[[int], float]:
        return lambda seed: measure(self.simulate(".", "short.toml", seed, *options))


class Hall(Site):
    kind = "hall"

    @reserves_cores(1)
    def test_known_issue_its_loops_outlast_an_overload(self) -> None:
        self.write(self.events_of("overload"))
        expect_on_most_seeds(self.play(valves_share), Gate(1), right=above(0.95))
        loops = self.play(lambda report: int(report["loops"]))(FIRST_SEED)
        expect_on_some_seeds(self.play(lambda report: int(report["loops_held"])), Gate(1, most_wrong=1),
                             right=equal_to(loops), at_worst=at_least(2), search_to=4)


class Works(Site):
    kind = "works"

    @reserves_cores(3)
    def test_known_issue_a_calm_plant_promises_what_arrives_on_time(self) -> None:
        two_radios = "--set=radio.gateway_radios=2"
        self.write([])
        expect_on_most_seeds(self.play(on_time_share, two_radios), Gate(3), right=above(0.98))
        expect_on_some_seeds(self.play(lambda report: on_time_share(report) - share(report), two_radios),
                             Gate(3, most_wrong=1), right=below(0.02), at_worst=below(0.04), search_to=6)

    @reserves_cores(1)
    def test_known_issue_what_is_on_time_is_promised_if_a_tenth_of_all_frames_is_lost(self) -> None:
        self.write([{"type": "loss", "at_s": 0, "drop": 0.1}])
        expect_on_most_seeds(self.play(on_time_share), Gate(1), right=above(0.9))
        expect_on_some_seeds(self.play(share), Gate(1, most_wrong=1), right=above(0.97), at_worst=above(0.6),
                             search_to=4)

    @reserves_cores(1)
    def test_known_issue_a_gateway_that_dies_a_minute_after_the_start_leaves_its_cell_a_way(self) -> None:
        self.write([{"type": "power_off", "at_s": 55, "devices": ["GW-4"]}])
        expect_on_some_seeds(self.play(on_time_share), Gate(1, most_wrong=1), right=above(0.95), at_worst=above(0.7),
                             search_to=4)
