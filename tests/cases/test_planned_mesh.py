"""Whole plants, from a cold start."""
import sys
import tomllib

from case_test import lesser_share, share
from known_issue import at_least
from program import SOURCE, ProgramTest, event_text
from seed_gates import Gate, expect_on_most_seeds, expect_on_some_seeds

ALARM = SOURCE / "plants/pilot/scenarios/alarm.toml"
PILOT = SOURCE / "plants/pilot"


class Pilot(ProgramTest):
    def test_it_carries_the_alarm(self) -> None:
        expect_on_most_seeds(lambda seed: lesser_share(self.simulate(PILOT, ALARM, seed)), Gate(1),
                             right=at_least(0.99))

    def test_known_issue_it_carries_the_alarm_on_one_channel(self) -> None:
        expect_on_some_seeds(lambda seed: share(self.simulate(PILOT, ALARM, seed, "--set=radio.channels=[15]")),
                             Gate(1, most_wrong=1), right=at_least(0.99), at_worst=at_least(0.7), search_to=10)


class BusyPlantThatDamagesFrames(ProgramTest):
    def test_its_answer_to_the_damage_spoils_no_further_frames(self) -> None:
        self.call(sys.executable, SOURCE / "tools/make_plant.py", "site", "site", "--devices=160", "--gateways=2")
        alarm, = tomllib.loads((self.scratch / "site/scenarios/full-alarm.toml").read_text())["event"]
        events = [alarm | {"at_s": 30, "for_s": 17}, {"type": "loss", "at_s": 25, "corrupt": 0.03}]
        (self.scratch / "s.toml").write_text("duration_s = 47\nscore = [30, 45]\n" + "".join(map(event_text, events)))
        expect_on_most_seeds(lambda seed: share(self.simulate("site", "s.toml", seed)),
                             Gate(3, most_wrong=2, more_per_wrong=3), right=at_least(0.98), at_worst=at_least(0.85))


class QuietHallThatLosesAGateway(ProgramTest):
    """The other two gateways could carry it all."""

    def test_its_second_plan_reaches_its_devices(self) -> None:
        self.call(sys.executable, SOURCE / "tools/make_plant.py", "uneven", "hall", "hall", "--seed", "4")
        (self.scratch / "s.toml").write_text('duration_s = 78\nscore = [65, 75]\n'
                                             '[[event]]\ntype = "power_off"\nat_s = 30\ndevices = ["GW-2"]\n')
        expect_on_most_seeds(lambda seed: share(self.simulate("hall", "s.toml", seed)), Gate(1), right=at_least(0.9))
