"""A record shows and is judged the same, whatever happens to its plant afterwards."""
import json
import os
import shutil
import subprocess
import urllib.request
from pathlib import Path
from typing import Any

from program import ProgramTest

# Made by `punctual sim plant scenario.toml --record record` of that release.
RELEASED = Path(__file__).parent / "release-904b622"
EDITS = {"tighter": ("1000,250,0.9,1", "1000,1,0.999,3"), "renamed": ("PT-1", "PT-7")}


class Terms(ProgramTest):
    def setUp(self) -> None:
        super().setUp()
        self.plant = shutil.copytree(RELEASED / "plant", self.scratch / "plant")
        self.scenario = RELEASED / "scenario.toml"

    def page(self, *folders: Path) -> list[Any]:
        with subprocess.Popen([os.environ["PUNCTUAL"], "view", *folders, "--port", "0"], stdout=subprocess.PIPE,
                              text=True) as server:
            assert server.stdout
            try:
                url = server.stdout.readline().strip().rpartition(" ")[2]
                direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
                return [json.load(direct.open(f"{url}{name}.json")) for name in ("plant", "moment/29", "flow/0")]
            finally:
                server.terminate()

    def report(self, record: Path) -> Any:
        report = json.loads(self.punctual("report", self.plant, self.scenario, record, "--json"))
        self.assertIsNone(report["seed"])
        return report

    def edit(self, name: str) -> None:
        for file in (self.plant / "flows.csv", self.plant / "devices.csv"):
            file.write_text(file.read_text().replace(*EDITS[name]))

    def test_a_new_record_needs_no_plant(self) -> None:
        record = self.scratch / "record"
        self.punctual("sim", self.plant, self.scenario, "--record", record)
        before = self.page(self.plant, record), self.report(record)
        for name in EDITS:
            self.edit(name)
            self.assertEqual((self.page(self.plant, record), self.report(record)), before, name)
        self.assertEqual(self.page(record), before[0])

        (record / "terms.json").write_text('{"version": 1, "devices": [')
        self.assertIn("terms.json: it is damaged", self.punctual("view", record, status=2))
        (record / "terms.json").write_text('{"version": 2}')
        self.assertIn("has version 2", self.punctual("view", record, status=2))

    def test_a_released_record_opens_whole_on_its_own_terms(self) -> None:
        record = RELEASED / "record"
        summary = json.loads((record / "summary.json").read_text())
        plant, moment, flow = self.page(self.plant, record)
        self.assertEqual([(each["deadline_ms"], each["q"]) for each in plant["flows"]], [(250, 0.9), (120, 0.9)])
        self.assertIn("device silent", [alarm["title"] for alarm in moment["alarms"]])
        sent = len((record / "sent.csv").read_text().splitlines()) - 1
        self.assertEqual(sum(moment["timeline"]["on_time"] + moment["timeline"]["missed"]), sent)
        for name in EDITS:
            self.edit(name)
            report = self.report(record)
            for key in ("promised_share", "messages", "held", "loops", "marks", "delay_ms", "broken"):
                self.assertEqual(report[key], summary[key], (name, key))
            now = self.page(self.plant, record)
            self.assertEqual((now[1]["flows"], now[1]["timeline"], now[2]), (moment["flows"], moment["timeline"], flow))

    def test_a_record_of_the_second_release_opens_whole(self) -> None:
        record = RELEASED.with_name("release-f5a17a5") / "record"  # Of the same plant and scenario.
        summary, report = json.loads((record / "summary.json").read_text()), self.report(record)
        for key in ("promised_share", "messages", "held", "loops", "marks", "delay_ms", "broken"):
            self.assertEqual(report[key], summary[key], key)
        timeline = self.page(record)[1]["timeline"]
        self.assertEqual(sum(timeline["on_time"] + timeline["missed"]),
                         len((record / "sent.csv").read_text().splitlines()) - 1)
