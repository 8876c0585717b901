import json
import re

from program import SOURCE, ProgramTest


class CommandLine(ProgramTest):
    def test_every_command_has_help(self) -> None:
        commands = re.findall(r"^  (\w[\w-]*) ", self.punctual("--help").partition("Subcommands:")[2], re.MULTILINE)
        self.assertIn("init", commands)
        hidden = {"swarm", "stored"}
        self.assertEqual(hidden & set(commands), set())
        for command in *commands, *hidden:
            self.assertRegex(self.punctual(command, "--help"), f"Usage: punctual {command}")

    def test_mistakes_in_arguments_are_bad_input(self) -> None:
        self.assertIn("Usage", self.punctual(status=2))
        self.assertIn("simulate", self.punctual("simulate", status=2))
        self.assertIn('did you mean "check"', self.punctual("chek", "plant", status=2))
        (self.scratch / "sent.csv").touch()
        self.assertIn("view PLANT RECORD", self.punctual("view", ".", status=2))
        self.assertIn("not the state folder", self.punctual("watch", "--state", ".", status=2))
        self.assertIn("not a number", self.punctual("swarm", "--count=1", "--linger=nan", status=2))
        self.assertIn("PLANT is required", self.punctual("check", status=2))
        self.assertIn("nowhere: not a folder", self.punctual("check", "nowhere", status=2))
        self.assertIn("from 1 to 16", self.punctual("check", "--set", "radio.gateway_radios=0", SOURCE / "plants/pilot",
                                                    status=2))

    def test_output_that_cannot_be_written_is_a_failure(self) -> None:
        script = '"$PUNCTUAL" check "$0" > /dev/full'
        self.assertIn("cannot write", self.call("sh", "-c", script, SOURCE / "plants/pilot", status=3))

    def test_the_given_plants_have_no_mistakes(self) -> None:
        for name in "pilot", "marrowind-1000", "marrowind":
            plant = SOURCE / "plants" / name
            self.assertIn("no mistakes", self.punctual("check", plant, *plant.glob("scenarios/*.toml")))

    def test_init_writes_a_plant_and_overwrites_nothing(self) -> None:
        plant = self.scratch / "my plant"
        self.punctual("init", plant)
        understood = json.loads(self.punctual("check", plant, plant / "scenarios/alarm.toml", "--json"))
        self.assertEqual(understood["flows"][0]["deadline_ms"], 60)
        (plant / "plant.toml").unlink()
        (plant / "flows.csv").write_text("mine")
        self.assertIn("is there already", self.punctual("init", plant, status=2))
        self.assertEqual((plant / "flows.csv").read_text(), "mine")
        self.assertFalse((plant / "plant.toml").exists())

    def test_the_starter_plant_works_at_once(self) -> None:
        self.punctual("init")
        report = json.loads(self.punctual("sim", "plant", "plant/scenarios/alarm.toml", "--json"))
        self.assertGreater(report["promised_share"], 0.9)
