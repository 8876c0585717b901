"""Devices return to a band of which most has been jammed meanwhile."""
from case_test import CaseTest, valves_share
from known_issue import at_least
from seed_gates import Gate, expect_on_most_seeds, expect_on_some_seeds


class JammedBand(CaseTest):
    def test_known_issue_the_valves_are_back_within_80_seconds(self) -> None:
        expect_on_some_seeds(self.play("channels-jammed-later", valves_share),
                             Gate(25, most_wrong=21, more_per_wrong=5),
                             right=at_least(0.99), at_worst=at_least(0.3), search_to=200)

    def test_a_plan_seldom_stays_on_the_jammed_channels_for_minutes(self) -> None:
        expect_on_most_seeds(self.play("channels-jammed-later", valves_share),
                             Gate(28, most_wrong=7, more_per_wrong=20), right=at_least(0.8), at_worst=at_least(0.3))
