"""Devices return to a band of which most has been jammed meanwhile."""
import csv

from case_test import CASES, CaseTest, valves_share
from known_issue import at_least, equal_to
from program import event_text
from seed_gates import Gate, expect_on_most_seeds, expect_on_some_seeds


class JammedBand(CaseTest):
    def test_known_issue_the_valves_are_back_within_80_seconds(self) -> None:
        expect_on_some_seeds(self.play("channels-jammed-later", valves_share),
                             Gate(25, most_wrong=21, more_per_wrong=5),
                             right=at_least(0.99), at_worst=at_least(0.3), search_to=200)

    def test_a_plan_seldom_stays_on_the_jammed_channels_for_minutes(self) -> None:
        expect_on_most_seeds(self.play("channels-jammed-later", valves_share),
                             Gate(28, most_wrong=7, more_per_wrong=20), right=at_least(0.8), at_worst=at_least(0.3))

    def test_an_idle_gateway_is_not_taken_for_deaf(self) -> None:
        """It hears few beacons, and devices go on listing the links to it that they lost as the jam began."""
        jammers = [{"type": "interference", "at_s": 15, "x_m": x_m, "y_m": -6, "power_dbm": 3,
                    "channels": list(range(16, 27)), "on_ms": 1000, "off_ms": 0} for x_m in range(5, 166, 40)]
        (self.scratch / "s.toml").write_text("duration_s = 135\n" + "".join(map(event_text, jammers)))

        def departures(seed: int) -> int:
            self.punctual("sim", CASES / "channels-jammed-later", "s.toml", f"--seed={seed}", f"--record={seed}")
            rows = csv.DictReader((self.scratch / f"{seed}/nodes.csv").read_text().splitlines())
            return sum(row["device"].startswith("GW-") and row["plan"] == "none" and int(row["t_us"]) > 15e6
                       for row in rows)

        expect_on_most_seeds(departures, Gate(35, most_wrong=8, more_per_wrong=20), right=equal_to(0),
                             at_worst=lambda count: count <= 3)
