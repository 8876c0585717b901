import csv
import gzip
import json
import math
import statistics
import sys
from pathlib import Path

from program import SOURCE, ProgramTest

PILOT = SOURCE / "plants/pilot"
TRACE = ('{"node_count": 3}\ndatetime,src,dst,channel,mean_rssi,pdr,tx_count\n'
         "2020-01-01T00:00:00.0,0,1,11,-60,1.0,100\n2020-01-01T00:00:00.0,1,0,11,-80.5,0.9,100\n"
         "2020-01-01T00:00:00.0,1,2,26,-75,0.9,100\n2020-01-01T01:00:00.0,0,1,11,-70,1.0,100\n")


class LinksTest(ProgramTest):
    def links(self, *arguments: str | Path) -> list[dict[str, str]]:
        return list(csv.DictReader(self.punctual("links", *arguments).splitlines()))

    def measured_plant(self, name: str, content: bytes) -> Path:
        trace = self.scratch / name
        trace.write_bytes(content)
        self.call(sys.executable, SOURCE / "tools/make_plant.py", "measured", trace, "plant", "--gateways", "2")
        return trace

    def test_each_link_that_a_radio_can_lock_onto_is_listed_once(self) -> None:
        links = self.links(PILOT)
        self.assertEqual(list(links[0]), ["from", "to", "channel", "rssi_dbm"])
        self.assertEqual(len({(link["from"], link["to"], link["channel"]) for link in links}), len(links))
        self.assertEqual(min(float(link["rssi_dbm"]) for link in links), -97)
        self.assertGreater(len(self.links(PILOT, "--least-dbm", "-110")), len(links))
        self.assertEqual({link["from_radio"] for link in self.links(PILOT, "--radios")}, set("01234567"))

    def test_near_links_scatter_around_the_distance_loss_as_the_model_says(self) -> None:
        with open(PILOT / "devices.csv", newline="") as stream:
            places = {row["device"]: (float(row["x_m"]), float(row["y_m"])) for row in csv.DictReader(stream)}
        links = [(math.dist(places[link["from"]], places[link["to"]]), float(link["rssi_dbm"]))
                 for link in self.links(PILOT, "--least-dbm", "-130")]
        residues = [dbm + 40 + 35 * math.log10(max(1, metres)) for metres, dbm in links if metres < 55]
        self.assertAlmostEqual(statistics.mean(residues), 0, delta=0.7)
        self.assertAlmostEqual(statistics.stdev(residues), math.hypot(5, 3, 1), delta=0.4)

    def test_a_trace_gives_the_same_links_gzipped_or_not(self) -> None:
        trace = self.measured_plant("trace.k7", TRACE.encode())
        expected = ["0,1,11,-65.00", "1,0,11,-80.50", "1,2,26,-75.00"]
        self.assertCountEqual(self.punctual("links", "plant").splitlines()[1:], expected)
        trace.write_bytes(gzip.compress(TRACE.encode()))
        self.assertCountEqual(self.punctual("links", "plant").splitlines()[1:], expected)

    def test_a_plant_works_on_links_that_only_one_end_reports(self) -> None:
        rows = "".join(f"2020-01-01 00:{minute:02}:00,{link},,-60,0.99,100\n"
                       for minute, link in enumerate(["3,0", "3,1", "4,1", "4,2", "0,1", "2,1"] * 3))
        self.measured_plant("trace.k7", f"{{}}\ndatetime,src,dst,channel,mean_rssi,pdr,tx_count\n{rows}".encode())
        self.assertIn("1,gateway", (self.scratch / "plant/devices.csv").read_text())
        summary = json.loads(self.punctual("sim", "plant", "plant/scenarios/quiet.toml", "--seed", "1", "--json"))
        self.assertGreaterEqual(summary["promised_share"], 0.99)

    def test_the_generator_makes_an_alarm_for_a_measured_plant_or_says_why_not(self) -> None:
        self.measured_plant("trace.k7", TRACE.encode())
        make_alarm = sys.executable, SOURCE / "tools/make_plant.py", "alarm", "plant"
        self.assertIn("1 sensors burst", self.call(*make_alarm))
        flows = self.scratch / "plant/flows.csv"
        flows.write_text(flows.read_text().replace(",", ";"))
        self.assertIn("flows.csv:1: this tool reads only plain CSV", self.call(*make_alarm, status=2))

    def test_interference_without_positions_is_a_mistake_in_the_scenario(self) -> None:
        self.measured_plant("trace.k7", TRACE.encode())
        (self.scratch / "s.toml").write_text('duration_s = 9\nevent = [{type = "interference", at_s = 0, x_m = 0, '
                                             "y_m = 0, power_dbm = 0, channels = [11], off_ms = 0}]")
        self.assertIn("s.toml:2: interference needs x_m", self.punctual("check", "plant", "s.toml", status=2))

    def test_a_trace_that_is_cut_short_is_bad_input(self) -> None:
        packed = gzip.compress(TRACE.encode())
        self.measured_plant("trace.k7.gz", packed).write_bytes(packed[:-20])
        for command in "check", "links", "sim", "run":
            self.assertIn("trace.k7.gz: is cut short", self.punctual(command, "plant", status=2))
