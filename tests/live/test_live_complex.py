"""A complex of three small areas, with real devices."""
import json
import os
import shutil
import signal
import sys
from functools import partial
from pathlib import Path

from live_complex import AREAS, ComplexTest
from live_plant import children_of, eventually

sys.path.insert(0, str(Path(os.environ["PUNCTUAL_BUILD"]) / "python"))
import punctual  # noqa: E402


class Complex(ComplexTest):
    def credential(self, name: str, *options: str) -> Path:
        """A copy, as on another machine."""
        made = self.punctual("credential", self.complex, name, *options).strip()
        return Path(shutil.copytree(made, self.scratch / name, symlinks=True))

    def close_the_loop(self, site: punctual.ComplexClient, valve: punctual.Valve, rounds: int) -> list[punctual.Event]:
        """Answers so many readings with a command each, and gives the other events. Most must be confirmed."""
        others: list[punctual.Event] = []
        commands = []
        for event in site.events(60):
            if not isinstance(event, punctual.Reading):
                others.append(event)
            elif event.flow == "north:LT-9.PV" and event.serial % 2 == 0:
                commands.append(valve.send(event.value))
            if len(commands) == rounds:
                break
        confirmed = 0
        for command in commands:
            try:
                confirmed += command.wait() > 0
            except punctual.CommandError:
                continue
        self.assertGreaterEqual(confirmed, 0.9 * rounds)
        return others

    def test_a_loop_across_two_areas_outlives_the_third(self) -> None:
        east = self.start("run", self.complex / "east")
        eventually(lambda: self.readings(self.complex / "east"))
        self.run_areas()
        access = self.credential("room", "--command", "south")
        with punctual.connect_complex(access, role="primary") as site:
            with self.assertRaisesRegex(PermissionError, "north"):
                site.valve("north:PV-1.OUT")
            valve = site.valve("LV-9.OUT")
            valve.wait_until_ready(60, promised=True)
            site.subscribe("LT-9.PV", "east:PT-1.PV")
            sensors = "north:LT-9.PV", "east:PT-1.PV"
            eventually(lambda: list(site.events(0.5)) and all(site.status(f).state == "admitted" for f in sensors))
            self.close_the_loop(site, valve, 5)

            # Frozen gateways keep their links open, as those behind a cut cable do.
            for gateway in (process for name, process in children_of(east).items() if name.startswith("GW-")):
                os.kill(gateway, signal.SIGSTOP)
            events = self.close_the_loop(site, valve, 15)
            east.kill()
            events += self.close_the_loop(site, valve, 15)
            changed = {event.flow for event in events if isinstance(event, punctual.FlowStatus)}
            self.assertEqual(changed, {"east:PT-1.PV"})
            self.assertEqual({gateway.gateway for gateway in site.gateways() if gateway.state == "lost"},
                             {"east:GW-1", "east:GW-2", "east:GW-3"})
            self.assertEqual({row.flow for row in site.history("LT-9.PV")}, {"north:LT-9.PV"})

    def test_an_area_that_is_away_is_named_and_joins_when_it_answers(self) -> None:
        east = self.start("run", self.complex / "east")
        self.run_areas("--without", "east:")
        access = self.credential("room", "--command")
        self.finish(east, interrupt=True)

        self.assertIn("east: no gateway answers", self.punctual("watch", "--access", access, "--for", "3", status=1))
        self.assertIn("no answer from east", self.punctual("send", "--access", access, "LV-9.OUT", "1", status=3))
        self.assertIn("south:LV-9.OUT: confirmed",
                      self.punctual("send", "--access", access, "south:LV-9.OUT", "1", "--wait", "60"))
        self.assertIn("east", self.punctual("credential", self.complex, "operator", "--revoke", status=1))

        watch = self.start("watch", "--access", access, "east:PT-2.PV", "--json")
        with punctual.connect_complex(access, role="primary") as site:
            site.subscribe("east:PT-1.PV", "east:PT-77.PV")
            self.assertEqual(list(site.lacking()), ["east"])
            self.assertEqual({flow.name.partition(":")[0] for flow in site.flows()}, {"north", "south"})
            for name in "east:PV-1.OUT", "LV-9.OUT":
                with self.assertRaisesRegex(ConnectionError, "east"):
                    site.valve(name)
            self.start("run", self.complex / "east")
            self.assertEqual(next(site.readings(120)).flow, "east:PT-1.PV")
            self.assertEqual((site.lacking(), site.unopened()), ({}, ["east:PT-77.PV"]))
        assert watch.stdout
        line = next(line for line in map(json.loads, watch.stdout) if line["event"] == "reading")
        self.assertEqual((line["area"], line["flow"]), ("east", "PT-2.PV"))

    def test_a_subscription_waits_for_no_area_that_is_silent(self) -> None:
        east = self.start("run", self.complex / "east")
        eventually(lambda: self.readings(self.complex / "east"))
        self.run_areas()
        access = self.credential("room")
        for gateway in (process for name, process in children_of(east).items() if name.startswith("GW-")):
            os.kill(gateway, signal.SIGSTOP)
        with punctual.connect_complex(access, timeout=600) as site:
            site.subscribe("south:PT-1.PV", "east:PT-1.PV")
            self.assertTrue(site._sessions[2].is_dialling())
            self.assertEqual(next(site.readings(60)).flow, "south:PT-1.PV")

    def test_a_subscription_passes_over_an_area_with_only_valves(self) -> None:
        self.run_areas()
        access = self.punctual("credential", self.complex, "room", "--command", "--only", "LC-9").strip()
        with punctual.connect_complex(access, role="primary", areas=["south", "north"], timeout=60) as site:
            self.assertEqual(site.lacking(), {})
            for names in list[str](), ["LC-9"]:
                site.subscribe(*names)
                self.assertEqual(next(site.readings(60)).flow, "north:LT-9.PV")
                site.unsubscribe(*names)
            self.assertRaisesRegex(ValueError, "has readings", site.subscribe, "south:LC-9")

    def test_names_and_the_end_of_a_run(self) -> None:
        run = self.run_areas()
        self.assertEqual({(line["area"], line["flow"]) for line in self.readings(self.complex, "LC-9", "EAST:pt-3")},
                         {("north", "LT-9.PV"), ("east", "PT-3.PV")})
        self.assertIn("north:PT-1.PV or south:PT-1.PV or east:PT-1.PV",
                      self.punctual("watch", self.complex, "PT-1.PV", status=2))
        self.assertIn('"sooth" is not among the areas here: north, south, east',
                      self.punctual("send", self.complex, "sooth:PV-1.OUT", "1", status=2))
        self.assertIn("is a complex, but this takes one area", self.punctual("renew", self.complex, status=2))
        links = eventually(lambda: self.attempt("links", self.complex, "north:PT-1", "south:PT-2"))
        self.assertEqual({(line["area"], line["device"]) for line in links}, {("north", "PT-1"), ("south", "PT-2")})

        access = self.credential("reader")
        self.assertIn("Revoked", self.punctual("credential", self.complex, "reader", "--revoke"))
        self.assertTrue(self.is_turned_away("has been revoked", "--access", access))
        output = self.finish(run, interrupt=True)
        for area in AREAS:
            self.assertIn(f"Area {area}\n{area} ran for", output)

    def test_a_scenario_gives_each_area_a_record(self) -> None:
        for area in AREAS:
            (self.complex / area / "scenarios").mkdir()
            (self.complex / area / "scenarios/calm.toml").write_text("duration_s = 40\nscore = [25, 37]\n")
        report = json.loads(self.punctual("run", self.complex, "calm", "--record", self.record, "--json"))
        self.assertEqual(set(report["areas"]), set(AREAS))
        record = self.record
        for area in AREAS:
            self.plant, self.record = self.complex / area, record / area
            self.scenario = self.plant / "scenarios/calm.toml"
            self.assertGreater(self.audit()["promised_share"], 0.5)

    def test_provisioning(self) -> None:
        addresses = self.scratch / "addresses"
        addresses.mkdir()
        for area in AREAS:
            shutil.copy(self.scratch / self.write_addresses(), addresses / f"{area}.toml")
        state = self.scratch / "state"
        self.punctual("provision", self.complex / "north", "--addresses", "addresses/north.toml", "--state", "older")
        self.assertIn("belongs to one plant",
                      self.punctual("provision", self.complex, "--addresses", addresses, "--state", "older", status=2))
        state.mkdir()
        (state / "complex.toml").write_text('[areas]\nnorth = "../older"')
        key = (self.scratch / "older/plant.key").read_bytes()
        self.punctual("provision", self.complex, "--addresses", addresses, "--state", state)
        self.assertEqual({folder.name for folder in state.iterdir()}, {"complex.toml", "south", "east"})
        self.assertEqual((self.scratch / "older/plant.key").read_bytes(), key)
        self.assertEqual(len({(folder / "authority.pem").read_text()
                              for folder in (self.scratch / "older", state / "south", state / "east")}), 3)

        self.run_areas("--addresses", addresses, "--state", state, until_heard=())
        eventually(lambda: {line["area"] for line in self.readings("--state", state)} == set(AREAS))

        shutil.copy(addresses / "north.toml", addresses / "east.toml")
        self.assertRegex(self.punctual("provision", self.complex, "--addresses", addresses, status=2),
                         "east.toml: 127.0.0.1:[0-9]+ is in .*north.toml too")

    def test_one_credential_for_all_areas(self) -> None:
        self.run_areas()
        self.punctual("credential", self.complex / "south", "room", "--command")
        self.assertIn("with other rights: read, command", self.punctual("credential", self.complex, "room", status=2))
        self.assertIn('did you mean "south"',
                      self.punctual("credential", self.complex, "room", "--command", "sout", status=2))
        self.assertNotIn("room", self.punctual("credential", self.complex / "north", "--list"))

        folder = Path(self.punctual("credential", self.complex, "room", "--command", "south").strip())
        self.assertIn("may not command", self.punctual("send", "--access", folder, "north:PV-1.OUT", "1", status=2))
        self.punctual("renew", self.complex / "north", "certificates")
        before = (folder / "north/credential.pem").read_text()
        self.punctual("credential", self.complex, "room", "--command", "south")
        self.assertNotEqual((folder / "north/credential.pem").read_text(), before)

        for cause, words in {"is an area": "--command south",
                             "exists already in": "room --command south --only south:LC-9",
                             "names nothing in": "other --command north --only south:LC-9"}.items():
            self.assertIn(cause, self.punctual("credential", self.complex, *words.split(), status=2))
        self.assertRegex(self.punctual("credential", self.complex, "--list"), "(?s)Area north.*Area south.*Area east")

        vendor = self.credential("vendor", "--only", "LC-9", "north:PT-2.PV", "--until", "1h")
        self.assertEqual({each.name for each in vendor.iterdir()}, {"complex.toml", "north", "south"})
        self.assertEqual({line["flow"] for line in self.readings("--access", vendor)}, {"LT-9.PV", "PT-2.PV"})
        self.punctual("credential", self.complex, "vendor", "--revoke")
        self.assertIn("check its spelling", self.punctual("credential", self.complex, "vender", "--revoke", status=1))

    def test_a_backup_has_every_area_and_brings_back_those_that_are_lost(self) -> None:
        state = "--state", self.scratch / "all"
        run = self.run_areas(*state, until_heard=())

        def stored(area: str) -> set[int]:
            return {row["serial"] for row in self.attempt("history", f"{area}:PT-1.PV", *state)}

        before = {area: eventually(partial(stored, area)) for area in AREAS}
        self.punctual("credential", self.complex, "ann", *state)
        self.punctual("credential", self.complex, "ann", "--revoke", *state)
        self.assertEqual(self.punctual("backup", self.complex, "saved", *state).count("3 of 3 gateways' stores"), 3)
        self.assertIn("is there already", self.punctual("backup", self.complex, "saved", *state, status=2))
        self.assertIn("still runs", self.punctual("restore", "saved", self.complex, *state, status=2))
        self.finish(run, interrupt=True)
        shutil.rmtree(self.scratch / "all")
        shutil.rmtree(self.complex)
        (self.scratch / "saved/east").rename(self.scratch / "east")
        self.assertIn("did not end well in: east.", self.punctual("restore", "saved", self.complex, *state, status=2))
        self.punctual("restore", "east", self.complex / "east", "--state", self.scratch / "all/east")
        self.run_areas(*state, until_heard=())
        for area in AREAS:
            eventually(lambda: before[area] <= stored(area))
        self.assertEqual(self.punctual("credential", self.complex, "--list", *state).count("ann: revoked"), 3)

    def test_check(self) -> None:
        self.assertIn("Loop LC-9 is in north, south.", self.punctual("check", self.complex))
        self.assertEqual(list(json.loads(self.punctual("check", self.complex, "--json"))["areas"]), list(AREAS))
        self.assertRegex(self.punctual("check", self.complex, "calm", status=2), '(?s)"north".*"south".*"east"')
        shutil.rmtree(self.complex / "south")
        for command in "check", "run":
            self.assertRegex(self.punctual(command, self.complex, status=2), 'area "south":\n.*south: not a folder')
