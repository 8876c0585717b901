"""Devices return to a band of which most has been jammed meanwhile."""
from case_test import CaseTest, valves_share
from known_issue import at_least
from seed_gates import Gate, expect_on_some_seeds


class JammedBand(CaseTest):
    def test_known_issue_the_valves_are_back_within_80_seconds(self) -> None:
        """A plan that stays on the jammed channels for minutes takes them under the floor."""
        expect_on_some_seeds(self.play("channels-jammed-later", valves_share), Gate(24, most_wrong=4),
                             right=at_least(0.99), at_worst=at_least(0.8), search_to=200)
