"""An option that may be repeated also takes several values in a row, and leaves the plant and the scenario alone."""
from program import ProgramTest

SCENARIO = "plant/scenarios/alarm.toml"


class ListOptions(ProgramTest):
    def setUp(self) -> None:
        super().setUp()
        self.punctual("init")

    def assert_rejects(self, message: str, *arguments: str) -> None:
        self.assertIn(message, self.punctual(*arguments, status=2))

    def test_each_takes_a_second_value(self) -> None:
        flow = (self.scratch / "plant/flows.csv").read_text().splitlines()[1].split(",")[0]
        self.assert_rejects('has no device "nobody"', "run", "plant", "--without", "GW-1", "nobody")
        self.assert_rejects("has no flow [V1]", "sim", "plant", "--force", flow, flow, "[V1]")
        self.assert_rejects("repeater nobody", "sim", "plant", "--trace", "RP-1", "nobody", "--record", "out")
        self.assert_rejects("from 1 to 16", "check", "plant", "--set", "radio.clock_ppm=20", "radio.gateway_radios=0")

    def test_a_plant_or_a_scenario_ends_the_list(self) -> None:
        for words in (("--without", "RP-1", "GW-1", "plant", SCENARIO), ("plant", "--without", "RP-1", SCENARIO)):
            self.assert_rejects("in a scenario, --without takes only gateways", "run", *words)

    def test_a_folder_that_is_named_after_a_node_does_not(self) -> None:
        (self.scratch / "GW-2").mkdir()
        self.assert_rejects('has no device "nobody"', "run", "plant", "--without", "GW-1", "GW-2", "nobody")

    def test_a_word_that_is_no_setting_ends_the_settings(self) -> None:
        self.assert_rejects("nowhere: not a folder", "check", "--set", "radio.gateway_radios=4", "nowhere")
