"""Splits a site, and simulates and plans its areas, as a user would."""
import csv
import json
import shutil
import tomllib
from pathlib import Path

import audit
from known_issue import expect_known_issue
from program import SOURCE, ProgramTest, event_text

PILOT = SOURCE / "plants" / "pilot"


def rows(file: Path) -> list[dict[str, str]]:
    with file.open(encoding="utf-8-sig", newline="") as text:
        return list(csv.DictReader(text))


class SplitSite(ProgramTest):
    def setUp(self) -> None:
        super().setUp()
        self.site, self.complex = self.scratch / "site", self.scratch / "complex"
        self.call(SOURCE / "tools" / "make_plant.py", "site", self.site, "--devices=90", "--gateways=6")
        self.areas = [self.complex / "area-1", self.complex / "area-2"]

    def test_every_device_flow_and_event_is_in_one_area(self) -> None:
        self.punctual("split", self.site, self.complex)
        for name in ("devices.csv", "flows.csv"):
            self.assertCountEqual([row for area in self.areas for row in rows(area / name)], rows(self.site / name))
        for area in self.areas:
            self.assertEqual(sum(row["role"] == "gateway" for row in rows(area / "devices.csv")), 3)
            self.punctual("check", area, *(area / "scenarios").iterdir())

        def deeds(*plants: Path, scenario: str) -> list[tuple[str, float, str]]:
            return [(event["type"], event["at_s"], name) for plant in plants
                    for event in tomllib.loads((plant / "scenarios" / scenario).read_text()).get("event", [])
                    for name in event.get("flows", event.get("devices", []))]

        for scenario in (self.site / "scenarios").iterdir():
            self.assertCountEqual(deeds(*self.areas, scenario=scenario.name), deeds(self.site, scenario=scenario.name))

    def test_the_audit_passes_each_area_through_faults_in_one_air(self) -> None:
        self.punctual("split", self.site, self.complex)
        for name in ("crash-in-alarm", "interference"):
            report = json.loads(self.punctual("sim", self.complex, name, "--record", name, "--json"))
            for area in self.areas:
                judged = audit.audit(area, area / "scenarios" / f"{name}.toml", self.scratch / name / area.name)
                self.assertEqual(judged["broken"], {})
                self.assertGreater(judged["promised_share"], 0.5)
                self.assertEqual({key: report["areas"][area.name][key] for key in judged}, judged)

    def test_known_issue_view_says_that_a_complexs_record_is_viewed_by_areas(self) -> None:
        self.punctual("split", self.site, self.complex)
        self.punctual("sim", self.complex, "quiet", "--record", "record")
        expect_known_issue(self.punctual("view", "record", "--port=0", status=2), right=lambda said: "AREA" in said,
                           at_worst=lambda said: "plant.toml: cannot be read" in said)

    def test_lists_keep_their_layout_and_their_own_columns(self) -> None:
        devices = self.site / "devices.csv"
        lines = [line.replace(",", ";").replace(".", ",") for line in devices.read_text().splitlines()]
        head = f"\ufeffInstrument index\r\n{lines[0]};remark\r\n"
        devices.write_text(head + "".join(f'{line};"two\r\nlines"\r\n\r\n' for line in lines[1:]), newline="")
        self.punctual("split", self.site, self.complex)
        texts = [(area / "devices.csv").read_bytes().decode() for area in self.areas]
        self.assertTrue(all(text.startswith(head) for text in texts))
        self.assertEqual(sum(text.count('"two\r\nlines"') for text in texts), len(lines) - 1)

    def test_bad_input_leaves_nothing_behind(self) -> None:
        self.assertIn("3 areas would need 9", self.punctual("split", self.site, self.complex, "--areas=3", status=2))
        (self.site / "scenarios" / "typo.toml").write_text(
            "duration_s = 9\n" + event_text({"type": "pause", "at_s": 1, "devices": ["GW-9"]}))
        self.assertIn("typo.toml", self.punctual("split", self.site, self.complex, status=2))
        self.assertFalse(self.complex.exists())
        self.assertIn("is there already", self.punctual("split", PILOT, self.site, status=2))


class TwoPilots(ProgramTest):
    """They have the same names and addresses, and stand side by side."""

    def setUp(self) -> None:
        super().setUp()
        (self.scratch / "complex.toml").write_text('name = "twins"\n[areas]\nwest = "west"\neast = "east"\n')
        for area in ("west", "east"):
            shutil.copytree(PILOT, self.scratch / area)
        devices = rows(PILOT / "devices.csv")
        width_m = max(float(row["x_m"]) for row in devices)
        (self.scratch / "east/devices.csv").write_text("device,role,x_m,y_m\n" + "".join(
            f"{row['device']},{row['role']},{float(row['x_m']) + width_m},{row['y_m']}\n" for row in devices))

    def test_each_area_plays_its_own_scenario_to_its_own_end(self) -> None:
        gateways = [row["device"] for row in rows(PILOT / "devices.csv") if row["role"] == "gateway"]
        (self.scratch / "west/scenarios/own.toml").write_text(
            "duration_s = 70\nscore = [60, 67]\n" + event_text({"type": "power_off", "at_s": 50, "devices": gateways}))
        (self.scratch / "east/scenarios/own.toml").write_text("duration_s = 90\nscore = [60, 87]\n")
        areas = json.loads(self.punctual("sim", ".", "own", "--json", "--record=first"))["areas"]
        self.assertEqual(areas["west"]["promised_share"], 0)
        self.assertGreater(areas["east"]["promised_share"], 0.9)
        self.assertIn("twins", self.punctual("sim", ".", "own", "--record=second").splitlines()[-1])
        for area in areas:
            folder, first, second = (self.scratch / place / area for place in (".", "first", "second"))
            self.assertEqual(audit.audit(folder, folder / "scenarios/own.toml", first)["broken"], {})
            self.assertEqual((first / "delivered.csv").read_bytes(), (second / "delivered.csv").read_bytes())

    def test_each_area_is_planned_as_alone(self) -> None:
        options = ["--json", "--no-headroom", "--jobs=2"]
        areas = json.loads(self.punctual("plan", ".", "alarm", *options))["areas"]
        self.assertEqual(list(areas), ["west", "east"])
        alone = self.punctual("plan", "east", "east/scenarios/alarm.toml", *options)
        self.assertEqual(areas["east"], json.loads(alone))

    def test_mistakes_name_their_areas(self) -> None:
        self.assertRegex(self.punctual("sim", ".", "--set=radio.network=4", status=2),
                         "areas (west and east|east and west) both have radio.network = 4")
        (self.scratch / "east/scenarios/alarm.toml").unlink()
        self.assertRegex(self.punctual("sim", ".", "alarm", status=2), r'area "east":\n.*east/scenarios/alarm.toml')
        self.assertIn("a scenario's name", self.punctual("sim", ".", "west/scenarios/alarm.toml", status=2))
