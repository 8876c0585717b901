"""A running plant's links and notices, as the commands, the metrics and its record show them."""
import json
import re
import shutil
from typing import Any
from urllib.request import urlopen

from live_plant import GATEWAYS, LiveTest, eventually
from ports import free_ports
from spread_plant import SpreadTest

# One step of 6 m is a good link, and two are none.
RADIO = "[radio]\nshadowing_db = 0\npath_loss_exponent = 6\nfading_db = 1\nchannel_spread_db = 1\n"
DEVICES = ("device,role,x_m,y_m\nGW-1,gateway,0,0\nGW-2,gateway,0,1\nGW-3,gateway,0,-1\n"
           "A,sensor,6,0\nRP,repeater,12,0\n" + "".join(f"S{n},sensor,18,{n / 10}\n" for n in range(12)))
FLOWS = ("flow,device,direction,period_ms,deadline_ms,q\nA.PV,A,up,500,2000,0.9\n"
         + "".join(f"S{n}.PV,S{n},up,500,2000,0.9\n" for n in range(12)))
SCENARIO = 'duration_s = 30\nscore = [10, 27]\n[[event]]\ntype = "power_off"\nat_s = 20\ndevices = ["A"]\n'


class WithNoController(SpreadTest):
    def with_pt_1_unheard(self) -> dict[str, Any] | None:
        devices = {each["device"]: each for each in self.attempt("links")}
        return devices if devices and devices["PT-1"]["trouble"] == "never_heard" else None

    def test_a_dead_device_is_named(self) -> None:
        self.provision()
        self.start("air", self.plant, "--folder", self.copy("air"))
        for name in GATEWAYS:
            self.start("gateway", self.copy(f"gateways/{name}"))
        alone = shutil.copytree(self.copy("devices"), self.machine("PT-1"),
                                ignore=shutil.ignore_patterns("PT-[23].device", "PV-1.device"))
        (self.machine("devices") / "PT-1.device").unlink()
        self.start("devices", self.machine("devices"))
        host = self.start("devices", alone)
        eventually(lambda: len({each["flow"] for each in self.readings()}) == 3)
        host.kill()
        # Nothing is refused in a plant's first 45 s.
        devices = eventually(self.with_pt_1_unheard, 90)
        self.assertEqual([name for name, each in devices.items() if each["trouble"]], ["PT-1"])
        self.assertEqual(devices["PT-1"]["parent"]["state"], "stale")


class Links(LiveTest):
    def planned(self) -> dict[str, Any] | None:
        devices = {each["device"]: each for each in self.attempt("links", "--state", self.scratch / "state")}
        # A device confirms its part before the plan starts, and has a parent only from then on.
        return devices if all(each["plan"] == "confirmed" and each["parent"] for each in devices.values()) else None

    def test_the_one_way_is_shown_beforehand_and_its_loss_is_one_notice(self) -> None:
        for name, text in ("plant.toml", RADIO), ("devices.csv", DEVICES), ("flows.csv", FLOWS):
            (self.plant / name).write_text(text)
        self.scenario.write_text(SCENARIO)
        port, state = free_ports(3), self.scratch / "state"
        run = self.start("run", self.plant, self.scenario, "--state", state,
                         "--record", self.record, "--metrics", str(port))
        devices = eventually(self.planned)
        self.assertEqual([devices[name]["only_way"] for name in ("A", "RP", "S3")], [None, "A", "RP"])
        self.assertEqual(devices["RP"]["parent"]["neighbour"], "A")
        self.assertLess(devices["RP"]["parent"]["age_s"], 20)

        metrics = "".join(self.enterContext(urlopen(f"http://127.0.0.1:{port + n}/metrics")).read().decode()
                          for n in range(3))
        self.assertCountEqual(re.findall(r'punctual_device_only_one_way{.*device="(\w+)"} 1', metrics),
                              devices.keys() - {"A"})
        self.assertRegex(metrics, r'parent_signal_dbm{.*device="RP",parent="A"} '
                         + str(devices["RP"]["parent"]["signal_dbm"]))

        watch = self.start("watch", "--notices", "--json", "--state", state, "--for", "25")
        assert watch.stdout
        notice = next(each for each in map(json.loads, watch.stdout) if each["cause"] == "device_silent")
        self.assertEqual(notice["blamed"], ["A"])
        self.assertGreater(len(notice["flows"]), 10)
        [dead] = self.attempt("links", "A", "--state", state)
        self.assertIn(dead["trouble"], ("device_silent", "never_heard"))
        self.assertNotIn("good", {link["state"] for link in dead["links"]})

        run.communicate(timeout=60)
        [recorded] = self.attempt("links", self.record, "RP", "--at", "19")
        self.assertEqual((recorded["only_way"], recorded["parent"]["signal_dbm"]),
                         ("A", devices["RP"]["parent"]["signal_dbm"]))
