"""History of many flows and of many areas, exported and followed."""
import csv
import json
import os
import signal
import subprocess
from pathlib import Path

from live_complex import AREAS, ComplexTest
from live_plant import FLOWS, ServingTest, children_of, eventually, rows, state_of

NAMES = [row.split(",")[0] for row in FLOWS.splitlines()[1:]]


def identities(table: list[dict[str, str]], until: str) -> list[tuple[str, ...]]:
    """What names each row before that time. Copies of a row may differ in their own times."""
    return sorted((row.get("area", ""), row["flow"], row["serial"], row["payload"]) for row in table
                  if row["time"] < until)


def whole_rows(file: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(file.read_text().rpartition("\n")[0].splitlines())) if file.exists() else []


class Export(ServingTest):
    def history(self, *arguments: str | Path) -> list[dict[str, str]]:
        return list(csv.DictReader(self.punctual("history", *arguments).splitlines()))

    def test_all_flows_at_once_give_the_rows_of_each_alone(self) -> None:
        self.run_plant()
        self.finish(self.start_controller(), interrupt=True)
        eventually(lambda: self.attempt("history", "--kind", "fail-safes"))
        until = "--to=" + self.history()[-1]["time"]
        for name in ("", "status", "readings", "commands", "receipts"):
            kind = [f"--kind={name}"] if name else []
            exported = self.history(until, *kind)
            self.assertTrue(exported, kind)
            self.assertCountEqual(exported, self.history(until, *kind, *NAMES))
        as_json = self.attempt("history", until, "--kind=readings")
        self.assertEqual([(row["time"], row["serial"], row["value"]) for row in as_json],
                         [(row["time"], int(row["serial"]), float(row["value"]))
                          for row in self.history(until, "--kind=readings")])

    def test_a_limited_client_gets_only_its_own_flows(self) -> None:
        self.run_plant()
        access = self.punctual("credential", "contractor", "--only", "PT-1.PV").strip()
        eventually(lambda: {"PT-1.PV", "PT-2.PV"} <= {row["flow"] for row in self.attempt("history")})
        self.assertEqual({row["flow"] for row in self.history("--access", access)}, {"PT-1.PV"})
        for asked in ("PT-2.PV", "--kind=audit"):
            self.assertIn("may use only PT-1.PV", self.punctual("history", "--access", access, asked, status=2))

    def test_a_file_has_each_row_once_though_its_follower_and_a_gateway_die(self) -> None:
        run = self.run_plant()
        self.start_controller()
        file = self.scratch / "followed.csv"

        def follow_some() -> subprocess.Popen[str]:
            had, follower = len(whole_rows(file)), self.start("history", "--append", file, "--from", "1h")
            eventually(lambda: len(whole_rows(file)) > had + 30)
            return follower

        follower = follow_some()
        self.assertIn("another process", self.punctual("history", "--append", file, status=2))
        os.kill(children_of(run)["GW-1"], signal.SIGKILL)
        follower.kill()
        follower.wait()
        with file.open("a") as torn:
            torn.write("2030-01-01T00:00:00.000000Z,PT-1.PV,1,1,,,,,,,,,\n2030-01-01T00:0")
        self.finish(follow_some(), interrupt=True)
        self.finish(follow_some(), interrupt=True)

        followed = rows(file)
        names = identities(followed, "9")
        self.assertEqual(len(set(names)), len(names))
        stored = self.history()
        self.assertLessEqual(set(names), set(identities(stored, "9")))
        self.assertLessEqual(set(identities(stored, followed[-20]["time"])), set(names))

        # A historian that keeps its own cursor gets just the rows after it.
        place = next(i for i, row in enumerate(followed) if i > 30 and row["cursor"])
        again = self.history("--after", followed[place]["cursor"], "--to", followed[-1]["time"])
        self.assertEqual(identities(again, followed[-20]["time"]),
                         identities(followed[place + 1:], followed[-20]["time"]))

    def test_bad_cursors_and_other_files_are_refused(self) -> None:
        self.run_plant()
        self.assertIn("no cursor", self.punctual("history", "--after", "0100abcdef12", status=2))
        file = self.scratch / "notes.csv"
        file.write_text("mine\n")
        self.assertIn("name a new file", self.punctual("history", "--append", file, status=2))
        self.assertEqual(file.read_text(), "mine\n")

    def test_followers_go_by_the_lists_as_they_change(self) -> None:
        self.run_plant()
        self.start_controller()
        files = {name: self.scratch / f"{name}.csv" for name in ("device", "receipts")}
        self.start("history", "PT-1", "--append", files["device"])
        self.start("history", "--kind=receipts", "--append", files["receipts"])
        eventually(lambda: all(map(whole_rows, files.values())))
        (self.plant / "flows.csv").write_text(FLOWS + "TT-1.PV,PT-1,up,200,500,0.9\n")
        self.attempt("apply", self.plant)
        added: dict[str, str] = eventually(lambda: self.attempt("history", "TT-1.PV")[4:])[0]
        for file in files.values():
            eventually(lambda: whole_rows(file)[-1]["time"] > added["time"])
        self.assertEqual({row["flow"] for row in whole_rows(files["receipts"])}, {"PV-1.OUT"})
        self.assertEqual(identities([row for row in whole_rows(files["device"]) if row["flow"] == "TT-1.PV"],
                                    added["time"]), identities(self.history("TT-1.PV"), added["time"]))

    def test_a_follower_that_had_no_row_yet_goes_on_from_where_it_began(self) -> None:
        self.run_plant()
        file = self.scratch / "commands.csv"
        command: list[str | Path] = ["history", "--kind=commands", "--from=0s", "--append", file]
        follower = self.start(*command)
        eventually(lambda: file.exists() and file.read_text() and Path(f"{file}.cursor").exists())
        follower.kill()
        follower.wait()
        controller = self.start_controller()
        eventually(lambda: self.attempt("history", "--kind=commands"))
        self.finish(controller, interrupt=True)
        # As if its disk had filled within the first page.
        with file.open("a") as torn:
            torn.write("2030-01-01T00:00:00.000000Z,PV-1.OUT,1,1,,,,,,,,,\n2030-01-01T00:0")
        self.finish(self.start(*command, "--to=0s"))
        self.assertEqual(identities(rows(file), "9"), identities(self.history("--kind=commands"), "9"))

    def test_a_torn_first_page_of_an_earlier_release_comes_again(self) -> None:
        self.run_plant()
        heading, first, *_ = self.punctual("history", "--follow", "--to=0s", "PT-1.PV").splitlines()
        file = self.scratch / "followed.csv"
        file.write_text(f"{heading}\n{first.rpartition(',')[0]},\n2030-01")
        self.finish(self.start("history", "PT-1.PV", "--from=0s", "--to=0s", "--append", file))
        end = rows(file)[-1]["time"]
        self.assertEqual(identities(rows(file), end), identities(self.history("PT-1.PV"), end))

    def test_a_place_that_was_left_behind_gives_way_to_a_new_cursor_and_spares_an_export(self) -> None:
        self.run_plant()
        file = self.scratch / "followed.json"
        command: list[str | Path] = ["history", "PT-1.PV", "--json", "--append", file]
        follower = self.start(*command)
        eventually(lambda: file.exists() and file.read_text().count('"cursor"') > 2)
        self.finish(follower, interrupt=True)
        followed = [json.loads(line) for line in file.read_text().splitlines()]
        place = next(index for index, row in enumerate(followed) if "cursor" in row)

        export = self.punctual("history", "PT-1.PV", "--json")
        file.write_text(export)
        self.assertIn("name a new file", self.punctual(*command, "--to=0s", status=2))
        self.assertEqual(file.read_text(), export)

        command += ["--after", followed[place]["cursor"], "--to=0s"]
        file.unlink()
        self.finish(self.start(*command))
        again = [json.loads(line)["serial"] for line in file.read_text().splitlines()]
        self.assertEqual(again[:1], [followed[place + 1]["serial"]])
        # A service that always gives that cursor repeats nothing after a rotation.
        file.unlink()
        self.finish(self.start(*command))
        self.assertFalse({json.loads(line)["serial"] for line in file.read_text().splitlines()} & set(again))

    def test_rotated_files_together_have_each_row_once(self) -> None:
        self.run_plant()
        file = self.scratch / "followed.csv"
        archives = [self.scratch / f"followed.{number}" for number in range(3)]
        command: list[str | Path] = ["history", "PT-1.PV", "--from=0s", "--append", file]
        follower = self.start(*command)
        eventually(lambda: whole_rows(file))
        file.rename(archives[0])
        eventually(lambda: whole_rows(file))
        follower.send_signal(signal.SIGSTOP)
        eventually(lambda: state_of(follower.pid) == "T")
        archives[1].write_text(file.read_text())
        file.write_text("")
        follower.send_signal(signal.SIGCONT)
        eventually(lambda: len(file.read_text().splitlines()) > 3)
        self.finish(follower, interrupt=True)
        file.rename(archives[2])
        self.finish(self.start(*command, "--to=0s"))

        lines = [line for each in [*archives, file] for line in each.read_text().splitlines()]
        serials = [row["serial"] for row in csv.DictReader(lines) if row["time"] != "time"]
        stored = [row["serial"] for row in self.history("PT-1.PV")]
        self.assertEqual(serials, stored[stored.index(serials[0]):][:len(serials)])

    def test_a_cursor_of_release_0_4_0_is_taken(self) -> None:
        self.run_plant()
        self.assertTrue(self.history("--after", "02010014280101020100050000f5ff5fff", "--to=0s"))


class OneHistory(ComplexTest):
    def test_areas_are_merged_in_order_and_one_that_is_off_is_named(self) -> None:
        east = self.start("run", self.complex / "east")
        eventually(lambda: self.readings(self.complex / "east"))
        self.run_areas()
        readings = self.attempt("history", self.complex, "--kind=readings")
        self.assertEqual({row["area"] for row in readings}, set(AREAS))
        self.assertEqual([row["time"] for row in readings], sorted(row["time"] for row in readings))
        named = self.attempt("history", self.complex, "LT-9.PV", "south:PT-1")
        self.assertEqual({(row["area"], row["flow"]) for row in named}, {("north", "LT-9.PV"), ("south", "PT-1.PV")})
        self.assertEqual(self.attempt("history", self.complex, "LC-9", "--kind=readings")[0]["flow"], "LT-9.PV")
        self.assertIn("several areas", self.punctual("history", self.complex, "PT-1.PV", status=2))

        self.finish(east, interrupt=True)
        for names in ("", "LT-9.PV"):
            done = subprocess.run([os.environ["PUNCTUAL"], "history", self.complex, "--json", *names.split()],
                                  capture_output=True, text=True)
            self.assertEqual(done.returncode, 1, done.stderr)
            self.assertRegex(done.stderr, "^Area east may be incomplete")
            self.assertIn("north", {json.loads(line)["area"] for line in done.stdout.splitlines()})
        self.punctual("history", self.complex, "north:")

        file = self.scratch / "followed.csv"
        follower = self.start("history", self.complex, "--append", file)
        eventually(lambda: {row["area"] for row in whole_rows(file)} == {"north", "south"})
        follower.kill()
        follower.wait()
        self.start("history", self.complex, "--append", file)
        self.start("run", self.complex / "east")
        eventually(lambda: {row["area"] for row in whole_rows(file)} == set(AREAS))
        names_of_rows = identities(whole_rows(file), "9")
        self.assertEqual(len(set(names_of_rows)), len(names_of_rows))

    def test_a_loop_is_followed_in_an_area_that_was_off_and_read_in_one_that_it_has_left(self) -> None:
        with (self.complex / "east/flows.csv").open("a") as flows:
            flows.write("LT-8.PV,PT-1,up,200,500,0.9,LC-9\n")
        east = self.start("run", self.complex / "east")
        eventually(lambda: self.readings(self.complex / "east"))
        self.run_areas()
        self.finish(east, interrupt=True)
        file = self.scratch / "followed.csv"
        self.start("history", self.complex, "LC-9", "--kind=readings", "--append", file)
        eventually(lambda: whole_rows(file))
        self.start("run", self.complex / "east")
        eventually(lambda: {row["flow"] for row in whole_rows(file)} == {"LT-8.PV", "LT-9.PV"})

        lists = self.complex / "east/flows.csv"
        lists.write_text(lists.read_text().replace(",LC-9", ",LC-8"))
        self.punctual("apply", self.complex / "east")
        self.assertIn("LT-8.PV", {row["flow"] for row in self.attempt("history", self.complex, "LC-9")})
