"""Changes to a plant that runs."""
import os
import shutil
import subprocess
import time
from typing import Any

from live_plant import DEVICES, FLOWS, ServingTest, children_of, eventually


def with_hardware(device: str) -> str:
    header, *rows = DEVICES.splitlines()
    return "\n".join([header + ",hardware", *(f"{row},{int(row.startswith(device + ','))}" for row in rows), ""])


def without(name: str, text: str) -> str:
    return "".join(line for line in text.splitlines(keepends=True) if name not in line)


class Apply(ServingTest):
    def apply(self, *options: str, devices: str = DEVICES, flows: str = FLOWS) -> dict[str, Any]:
        (self.plant / "devices.csv").write_text(devices)
        (self.plant / "flows.csv").write_text(flows)
        return self.attempt("apply", self.plant, *options)[0]

    def test_another_commander_can_change_a_plant_whose_operator_is_revoked(self) -> None:
        self.run_plant()
        reader, commander = (self.punctual("credential", *words).strip() for words in (["hmi"], ["ann", "--configure"]))
        self.punctual("credential", "operator", "--revoke")
        eventually(lambda: self.is_turned_away("has been revoked"))
        self.assertIn("may not change", self.punctual("apply", self.plant, "--access", reader, status=2))
        done = self.apply("--access", commander, flows=without("PT-1", FLOWS))
        self.assertEqual(done["told"], ["GW-1", "GW-2", "GW-3"])

    def test_a_clients_folder_leads_to_the_state_folder_that_it_is_in(self) -> None:
        self.run_plant()
        commander = self.punctual("credential", "ann", "--configure").strip()
        copy = shutil.copytree(commander, self.scratch / "elsewhere/ann")
        del os.environ["PUNCTUAL_STATE"]
        self.assertIn("client's folder lacks the keys", self.punctual("apply", self.plant, "--access", copy, status=2))
        self.assertIn("- flow PT-1.PV", self.apply("--access", commander, flows=without("PT-1", FLOWS))["differences"])

    def test_devices_come_and_go_with_a_gateway_off_and_no_other_flow_is_marked(self) -> None:
        run = self.run_plant("--without", "GW-3")
        controller = self.start_controller()
        processes = children_of(run)
        devices = without("PT-1", DEVICES) + "PT-4,sensor,6,6\n"
        flows = without("PT-1", FLOWS) + "PT-4.PV,PT-4,up,200,500,0.9\n"
        shown = self.apply("--dry-run", devices=devices, flows=flows)
        self.assertEqual([line.split(":")[0] for line in shown["differences"]],
                         ["- device PT-1", "+ device PT-4", "- flow PT-1.PV", "+ flow PT-4.PV"])
        eventually(lambda: self.readings("PT-1.PV"))

        done = self.apply("--watch", "60", devices=devices, flows=flows)
        self.assertEqual((done["told"], done["silent"]), (["GW-1", "GW-2"], ["GW-3"]))
        self.assertEqual([(flow["flow"], flow["state"]) for flow in done["added"]], [("PT-4.PV", "admitted")])
        self.assertEqual(self.apply(devices=devices, flows=flows), {"differences": [], "kept": [], "added": []})
        del processes["PT-1"]
        now_running = children_of(run)
        del now_running["PT-4"]
        self.assertEqual(now_running, processes)
        time.sleep(2)
        self.assertEqual(self.changes_of_state(controller), {("PT-1.PV", "closed"), ("PT-4.PV", "admitted")})

        self.apply()
        eventually(lambda: self.readings("PT-1.PV"))

    def test_devices_that_share_a_process_are_moved_revoked_and_brought_back(self) -> None:
        self.run_plant("--device-processes", "1")
        eventually(lambda: self.readings("PT-3.PV"))
        far = DEVICES.replace("PT-3,sensor,5,8", "PT-3,sensor,5,8000")
        done = self.apply(devices=without("PT-2", far), flows=without("PT-2", FLOWS))
        self.assertIn("~ device PT-3: position (5, 8) -> (5, 8000)", done["differences"])
        eventually(lambda: self.is_silent("PT-3.PV"))
        self.assert_not_heard("PT-3.PV")
        self.apply()
        eventually(lambda: self.readings("PT-2.PV") and self.readings("PT-3.PV"))

    def test_a_gateway_with_old_files_learns_the_change_from_its_peers(self) -> None:
        self.run_plant("--without", "GW-3")
        old = shutil.copytree(self.state / "gateways/GW-3", self.scratch / "GW-3")
        self.apply(flows=without("PT-1", FLOWS))
        self.start("gateway", old)
        access = shutil.copytree(self.state / "clients/operator", self.scratch / "access")
        addresses = access / "addresses.toml"
        addresses.write_text(without("GW-1", without("GW-2", addresses.read_text())))
        command = [os.environ["PUNCTUAL"], "modbus", "--map", "--access", str(access)]
        eventually(lambda: "PT-2" in (listed := subprocess.run(command, capture_output=True, text=True).stdout)
                   and "PT-1" not in listed)

    def test_an_old_transmitter_is_shut_out_and_its_successor_keeps_name_and_history(self) -> None:
        self.run_plant("--without", "PT-3")
        field = shutil.copytree(self.state / "devices", self.scratch / "field")
        transmitter = self.start("devices", field, "PT-3")
        first = eventually(lambda: self.readings("PT-3.PV"))[0]
        registers = self.punctual("modbus", "--map")

        self.assertEqual(self.apply(devices=with_hardware("PT-3"))["differences"], ["~ device PT-3: hardware 0 -> 1"])
        self.assert_not_heard("PT-3.PV")
        shutil.copy(self.state / "devices/PT-3.device", field)
        second = eventually(lambda: self.readings("PT-3.PV"))[0]
        serials = [row["serial"] for row in self.attempt("history", "PT-3.PV")]
        self.assertLess(serials.index(first["serial"]), serials.index(second["serial"]))
        self.assertEqual(self.punctual("modbus", "--map"), registers)

        # Its key stays revoked even when its name comes back.
        self.apply(devices=without("PT-3", DEVICES), flows=without("PT-3", FLOWS))
        self.apply("--watch", "6", devices=with_hardware("PT-3"))
        self.assert_not_heard("PT-3.PV")
        self.assertIsNone(transmitter.poll())
        # Nothing but its key kept it out.
        shutil.copy(self.state / "devices/PT-3.device", field)
        eventually(lambda: self.readings("PT-3.PV"))

    def test_a_device_that_runs_elsewhere_is_not_started_here_when_its_name_comes_back(self) -> None:
        run = self.run_plant("--without", "pt-3")
        self.apply(devices=without("PT-3", DEVICES), flows=without("PT-3", FLOWS))
        # One change brings both, so PT-3 has had its turn by the time that PT-4 runs.
        self.apply("--watch", "6", devices=DEVICES + "PT-4,sensor,6,6\n")
        eventually(lambda: "PT-4" in children_of(run))
        self.assert_not_heard("PT-3.PV")
        self.assertNotIn("PT-3", children_of(run))

    def assert_not_heard(self, flow: str) -> None:
        heard = {line["flow"] for line in self.attempt("watch", "--for", "4") if line["event"] == "reading"}
        self.assertIn("PT-1.PV", heard)
        self.assertNotIn(flow, heard)

    def test_a_promise_that_cannot_be_kept_leaves_the_old_one_standing(self) -> None:
        self.run_plant()
        controller = self.start_controller()
        flows = FLOWS.replace("PT-1,up,200,500", "PT-1,up,200,1").replace("PT-2,up,200,500", "PT-2,up,100,450")
        flows = flows.replace("down,250,500", "down,250,1")
        done = self.apply("--watch", "10", flows=flows)
        self.assertEqual([flow["flow"] for flow in done["kept"]], ["PT-1.PV", "PV-1.OUT"])
        self.assertEqual(self.apply("--dry-run", flows=flows)["differences"],
                         ["~ flow PT-1.PV: deadline_ms 500 -> 1", "~ flow PV-1.OUT: deadline_ms 500 -> 1"])
        self.assertEqual(self.changes_of_state(controller), set())

    def test_a_pace_that_the_air_cannot_carry_is_taken_back(self) -> None:
        self.run_plant()
        self.start_controller()
        flows = FLOWS.replace(",q\n", ",q,payload_bytes\n").replace(",0.9\n", ",0.9,64\n")
        self.apply("--watch", "6", flows=flows)
        flows = flows.replace("PT-1,up,200", "PT-1,up,1")
        done = self.apply("--watch", "10", flows=flows)
        self.assertEqual([flow["flow"] for flow in done["kept"]], ["PT-1.PV"])
        self.assertIn("it was tried", done["kept"][0]["reason"])
        self.assertIn("period_ms 200 -> 1", self.apply("--dry-run", flows=flows)["differences"][0])
        self.assertLessEqual(len(eventually(lambda: self.readings("PT-1.PV"))), 7)

    def test_what_needs_a_restart_is_refused_whole(self) -> None:
        self.run_plant()
        (self.plant / "devices.csv").write_text(DEVICES.replace("GW-3", "gw-3"))
        (self.plant / "flows.csv").write_text(without("PT-2", FLOWS).replace("PT-1.PV,PT-1", "PT-1.PV,PT-2"))
        refusal = self.punctual("apply", self.plant, status=2)
        self.assertIn('gateway "gw-3"', refusal)
        self.assertIn('flow "PT-1.PV"', refusal)
        self.assertEqual(self.apply()["differences"], [])

    def test_a_setting_that_needs_a_restart_is_named_and_one_from_the_command_line_is_not(self) -> None:
        self.run_plant("--set", "radio.gateway_radios=4")
        self.assertIn("Nothing has changed", self.punctual("apply", self.plant))
        (self.plant / "plant.toml").write_text(
            'name = "small"\n[radio]\nneighbours = 20\nnoise_dbm = -90\nclock_ppm = 40\n')
        done = self.apply(flows=without("PT-1", FLOWS))
        self.assertEqual(done["differences"], ["- flow PT-1.PV"])
        self.assertEqual([line.split(":")[0] for line in done["needs_restart"]],
                         ["radio.neighbours", "radio.noise_dbm"])
        self.punctual("apply", self.plant, status=1)
        said = self.start("apply", self.plant).communicate()[0]
        self.assertIn("radio.noise_dbm: -98 -> -90", said)
        self.assertNotIn("Nothing has changed", said)
        # As in a state folder of 0.2.0.
        (self.state / "settings").unlink()
        self.assertIn("not as the gateways have it", self.start("apply", self.plant).communicate()[0])

    def test_a_plant_that_plays_a_scenario_is_left_alone(self) -> None:
        self.scenario.write_text("duration_s = 200\n")
        self.run_plant(str(self.scenario))
        self.assertIn("plays a scenario", self.punctual("apply", self.plant, status=2))
