"""A flow's units stay while programs give and take bare numbers, and simulated sensors keep within their limits."""
import csv
import shutil

from live_plant import FLOWS, ServingTest, eventually


class KeptUnits(ServingTest):
    def write_flows(self, headings: str, sensors: str, valve: str) -> None:
        head, *rows = FLOWS.splitlines()
        (self.plant / "flows.csv").write_text(
            "\n".join([f"{head},{headings}", *(f"{row},{valve if 'down' in row else sensors}" for row in rows)]))

    def test_no_command_gives_a_flow_other_units(self) -> None:
        self.write_flows("units", "bar", "%")
        run = self.run_plant()
        self.write_flows("units", "bar", "mm")
        refusal = '"PV-1.OUT" has had the units "%"'
        self.assertIn(refusal, self.punctual("apply", self.plant, status=2))
        self.assertIn("not OLD=NEW", self.punctual("apply", self.plant, "--same-units", "mm", status=2))
        self.finish(run, interrupt=True)
        self.assertIn(refusal, self.punctual("run", self.plant, "--state", self.state, status=2))
        provision = "provision", self.plant, "--state", self.state, "--addresses", self.write_addresses()
        self.assertIn(refusal, self.punctual(*provision, status=2))

        self.write_flows("units", "bar", "% open")
        self.finish(self.run_plant("--same-units", "%=% open"), interrupt=True)
        self.write_flows("units", "bar", "% lift")
        self.punctual("provision", "--same-units", "% open=% lift", *provision[1:])

    def test_a_valve_with_its_old_file_obeys_through_a_respelling(self) -> None:
        self.write_flows("units", "bar", "%")
        self.run_plant("--without", "PV-1")
        self.start("devices", shutil.copytree(self.state / "devices", self.scratch / "field"), "PV-1")
        controller = self.start_controller()
        self.write_flows("units", "bar", "% open")
        self.assertNotIn("new file", self.punctual("apply", self.plant, "--same-units", "%=% open"))

        def receipts() -> list[str]:
            rows = csv.DictReader(self.punctual("history", "PV-1.OUT", "--kind", "receipts").splitlines())
            return [row["units"] for row in rows]

        eventually(lambda: receipts().count("% open") > 8)
        self.assertEqual(self.changes_of_state(controller), set())
        self.assertEqual(receipts()[0], "%")

    def test_simulated_sensors_keep_within_their_limits_as_those_change(self) -> None:
        self.write_flows("min,max", "0,10", ",")
        self.run_plant()
        self.assertEqual({0 <= each["value"] <= 10 for each in eventually(self.readings)}, {True})
        self.write_flows("min,max", "200,300", ",")
        self.punctual("apply", self.plant)
        eventually(lambda: {200 <= each["value"] <= 300 for each in self.readings()} == {True}, patience_s=20)
