"""The rules that only drawn faults put to the test, on a kept record that is then doctored.

It is of `check_promises.py small RECORD --seed 153 --short`, with each gateway's share played by itself. A run takes
too long to make here, and a kept one is the same each time.
"""
import json
from collections.abc import Callable
from typing import Any

from check.draw import draw_plan
from check.gateway_rules import UNKNOWN_COMMANDS
from check.judge import judge
from check.record import Record, micros
from doctoring import RESTARTED, STANDBY, Doctoring, Line, shifted
from program import SOURCE

# `apply` removes the first at 30.5 s, and gives the second a longer deadline at 72 s. The third is off from 56 s on.
REMOVED, LOOSENED, KILLED = "PT-5.PV", "PT-3.PV", "PT-7.PV"
SENSOR, VALVE, WRITTEN = "PT-1.PV", "PV-1.OUT", "PV-2.OUT"
SUBSCRIBER = "bridges/subscriber.txt"


def between(line: Line, start_s: float, end_s: float) -> bool:
    return micros(start_s) < int(line[1]) < micros(end_s)


class DrawnTest(Doctoring):
    plant = SOURCE / "tests" / "outside" / "small"
    archive = plant / "record.tar.xz"
    kept: Record

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        cls.kept = Record(cls.plant, cls.original)

    def sent_after(self, flow: str, seconds: float) -> tuple[str, int]:
        return next((payload, time) for payload, time in self.kept.offered(flow).items() if time > micros(seconds))

    def hand_over(self, file: str, flow: str, sent_s: float, delay: int) -> None:
        payload, sent = self.sent_after(flow, sent_s)
        self.doctor(file, "reading", flow, lambda lines: sorted(
            [line for line in lines if line[3] != payload] + [["reading", str(sent + delay), flow, payload, "0", "0"]],
            key=lambda line: int(line[1])))

    def show(self, flow: str, asked_s: float, sent_s: float, quality: int, age_s: float) -> None:
        """Makes that the only look at the registers."""
        address = next(row.split(",")[3] for row in (self.record / "bridges/registers.csv").read_text().split("\n")
                       if row.startswith(flow))
        words = f"{self.sent_after(flow, sent_s)[0][:8]}{quality:04x}{round(100 * age_s):04x}"
        self.rewrite("bridges/scanner.tsv", [["scan", str(micros(asked_s)), "", address, str(micros(asked_s)), words]])

    def publish(self, topic: str, **changes: Any) -> None:
        """Changes the last message on that topic."""
        lines = self.lines(SUBSCRIBER)
        last = next(line for line in reversed(lines) if line[1] == f"punctual/{topic}")
        last[2] = json.dumps({**json.loads(last[2]), **changes})
        self.rewrite(SUBSCRIBER, lines)

    def unpublish(self, chosen: Callable[[Line], bool]) -> None:
        self.rewrite(SUBSCRIBER, [line for line in self.lines(SUBSCRIBER) if not chosen(line)])

    def command_as_the_valve_is_gained(self, told_first: bool) -> Line:
        """Dates the standby's first command that arrived 45 us before its gain, and gives the valve's line of it."""
        handed = {line[3]: line for line in self.lines("devices/PV-1.tsv") if line[0] == "handed"}
        lines = self.lines(STANDBY)
        first = next(line for line in lines if (line[0], line[2]) == ("command", VALVE) and line[3] in handed)
        lines.remove(next(line for line in lines if (line[0], line[2]) == ("charge", VALVE)))
        lines.insert(lines.index(first) + (not told_first), shifted(["charge", first[1], VALVE, "gained"], 45))
        self.rewrite(STANDBY, lines)
        return handed[first[3]]

    def unix_ms(self, seconds: float) -> int:
        return (self.kept.zero_unix + micros(seconds)) // 1000

    def assert_only_the_releases_own_fault(self) -> None:
        """The record is of 0.2.0, which warned for good after a plain power cut."""
        broken = judge(self.plant, self.record).broken
        self.assertEqual(set(broken), {"needless_doubt"})
        for found in broken["needless_doubt"]:
            self.assertIn("both restarted with nothing on their disks", found)

    def test_receipts_that_history_has_swapped(self) -> None:
        def swap(answers: list[Line]) -> list[Line]:
            first, second, *rest = answers[0][4].split()
            return [[*answers[0][:4], " ".join([second, first, *rest]), *answers[0][5:]]]

        self.doctor("history/sweeper.tsv", "arrivals", VALVE, swap)
        self.assert_caught("history_wrong")

    def test_receipts_in_the_order_of_issue_where_the_valve_had_another(self) -> None:
        self.doctor("devices/PV-1.tsv", "handed", VALVE, lambda lines: [
            *lines[:20], [*lines[20][:3], *lines[21][3:]], [*lines[21][:3], *lines[20][3:]], *lines[22:]])
        self.assertIn("history_wrong", judge(self.plant, self.record).broken)

    def test_the_kept_record_breaks_nothing_else(self) -> None:
        self.assert_only_the_releases_own_fault()

    def test_every_draw_has_each_kind_of_fault(self) -> None:
        for seed in range(100):
            plan = draw_plan(SOURCE / "plants" / "pilot", seed, short=False, full_disk=False)
            self.assertEqual(plan, draw_plan(SOURCE / "plants" / "pilot", seed, short=False, full_disk=False))
            self.assertLessEqual({"power_off", "pause", "partition", "take_over", "apply", "revoke", "unwritable",
                                  "backup"}, {fault.type for fault in plan.faults})

    def test_a_gateway_that_crashed_on_its_own_machine(self) -> None:
        file = self.record / "run-GW-2.json"
        file.write_text(json.dumps({**json.loads(file.read_text()), "failed": ["GW-2 ended with -11"]}))
        self.assert_caught("crashed")

    def test_a_controller_that_is_cut_off_and_marks_nothing(self) -> None:
        self.doctor(RESTARTED, "status", SENSOR, lambda lines: [line for line in lines if not between(line, 81, 90)])
        self.assert_caught("unnoticed")

    def test_a_reading_from_a_gateway_that_is_alone_with_its_controller(self) -> None:
        self.hand_over(RESTARTED, SENSOR, 94, 10_000)
        self.assert_caught("unreplicated")

    def test_a_take_over_that_takes_nothing(self) -> None:
        at_s = self.kept.plan.of_type("take_over")[1].at_s
        for file in RESTARTED, STANDBY:
            self.doctor(file, "charge", VALVE, lambda lines: [line for line in lines if int(line[1]) < micros(at_s)])
        self.assert_caught("slow_takeover")

    def test_two_controllers_that_both_keep_a_valve(self) -> None:
        for file in RESTARTED, STANDBY:
            self.doctor(file, "charge", VALVE, lambda lines: [*lines, ["charge", str(micros(110)), VALVE, "gained"]])
        self.assert_caught("one_in_charge")

    def test_a_valve_that_obeys_the_ousted_controller_again(self) -> None:
        ousting = self.kept.plan.of_type("take_over")[-1]
        ousted = next(life for life in reversed(self.kept.lives) if life.seat not in ousting.devices)
        time, (payload,) = ousted.diary.of("command", VALVE)[-1]
        self.doctor("devices/PV-1.tsv", "handed", VALVE,
                    lambda lines: [*lines, ["handed", str(time + 1), VALVE, payload, "0"]])
        self.assert_caught("unfenced")

    def test_a_first_command_that_is_dated_before_the_gain_that_it_follows(self) -> None:
        self.command_as_the_valve_is_gained(told_first=True)
        self.assert_only_the_releases_own_fault()

    def test_a_command_that_goes_out_before_its_controller_has_the_valve(self) -> None:
        self.command_as_the_valve_is_gained(told_first=False)
        self.assert_caught("unfenced")

    def test_such_a_command_may_follow_a_take_over_until_that_lapses(self) -> None:
        self.command_as_the_valve_is_gained(told_first=False)
        lines = self.lines(STANDBY)
        at = next(place for place, line in enumerate(lines) if (line[0], line[2]) == ("charge", VALVE)) - 1
        for earlier_us, is_caught in (10_000, False), (2_100_000, True):
            asked = shifted(["take_over", lines[at][1], VALVE], -earlier_us)
            self.rewrite(STANDBY, [*lines[:at], asked, *lines[at:]])
            self.assertEqual("unfenced" in judge(self.plant, self.record).broken, is_caught)

    def test_a_valve_that_swaps_such_a_first_command_with_either_neighbour(self) -> None:
        first = self.command_as_the_valve_is_gained(told_first=True)
        handed = [line for line in self.lines("devices/PV-1.tsv") if line[0] == "handed"]
        for at in handed.index(first) - 1, handed.index(first):
            swapped = [*handed[:at], handed[at + 1], handed[at], *handed[at + 2:]]
            self.doctor("devices/PV-1.tsv", "handed", VALVE, lambda lines: swapped)
            (found,) = judge(self.plant, self.record).broken["unfenced"]
            self.assertIn(handed[at][3], found)

    def test_a_silent_sensor_that_is_blamed_on_a_gateway_that_was_there(self) -> None:
        self.doctor(STANDBY, "status", KILLED, lambda lines: [
            ["status", "1", KILLED, "admitted", "none", "", "0"],
            ["status", str(micros(57)), KILLED, "degraded", "gateway_lost", "a reason", "0"]])
        self.assert_caught("wrong_cause")

    def test_an_apply_that_fails_and_one_that_promises_the_impossible(self) -> None:
        (self.record / "changes/apply-0.json").write_text("")
        (self.record / "changes/apply-2.json").write_text('{"kept": [], "version": 4, "told": ["GW-1"]}')
        self.assertEqual(len(judge(self.plant, self.record).broken["not_applied"]), 2)

    def test_a_mesh_that_never_takes_its_new_key(self) -> None:
        last = max((self.record / "changes").glob("apply-*.json"))
        last.write_text(json.dumps(json.loads(last.read_text()) | {"unfinished": "It still uses the old key"}))
        closing = self.record / "changes/closing.json"
        closing.write_text(last.read_text())
        self.assert_caught("not_applied")
        closing.write_text('{"differences": []}')
        self.assertNotIn("not_applied", judge(self.plant, self.record).broken)

    def test_a_controller_that_hears_of_changes_late(self) -> None:
        self.doctor(STANDBY, "directory", "", lambda lines: [shifted(line, micros(4)) for line in lines])
        self.assert_caught("not_told")

    def test_a_change_that_the_gateways_have_forgotten(self) -> None:
        self.doctor("history/sweeper.tsv", "directory", "", lambda lines: [[*lines[0][:3], "1"]])
        self.assert_caught("not_told")

    def test_a_removed_sensor_that_is_still_heard(self) -> None:
        self.hand_over(STANDBY, REMOVED, 37, 10_000)
        self.assert_caught("old_key")

    def test_a_sensor_that_is_never_heard_with_its_new_key(self) -> None:
        for file in RESTARTED, STANDBY:
            self.doctor(file, "reading", REMOVED, lambda lines: [])
        self.rewrite("bridges/scanner.tsv", [])
        self.unpublish(lambda line: REMOVED in line[1])
        self.assert_caught("not_joined")

    def test_a_longer_deadline_holds_only_from_its_apply(self) -> None:
        self.hand_over(STANDBY, LOOSENED, 78, 200_001)
        self.assertNotIn("late", judge(self.plant, self.record).broken)
        self.hand_over(STANDBY, LOOSENED, 70, 200_001)
        self.assert_caught("late")

    def test_registers_that_go_back_to_an_older_value(self) -> None:
        scans = self.lines("bridges/scanner.tsv")
        self.rewrite("bridges/scanner.tsv", [*scans, [*scans[-1][:5], scans[len(scans) // 2][5]]])
        self.assert_caught("modbus_wrong")

    def test_a_value_that_is_older_than_its_age_or_its_quality_says(self) -> None:
        for quality, age_s, caught in (3, 2, False), (3, 1, True), (2, 2, True):
            self.show(SENSOR, 12, 10, quality, age_s)
            self.assertEqual("modbus_age" in judge(self.plant, self.record).broken, caught)

    def test_doubt_of_commands_that_outlasts_a_split(self) -> None:
        """The split is from 92.5 to 96.3 s, and both controllers live through it."""
        span = [str(self.kept.zero_unix + micros(time)) for time in (92, 93)]
        for asked_s, caught in (104, False), (112, True):
            asked = str(micros(asked_s))
            self.doctor("history/prober.tsv", "commands", VALVE,
                        lambda lines: [["commands", asked, VALVE, UNKNOWN_COMMANDS, "", *span, asked]])
            found = judge(self.plant, self.record).broken["needless_doubt"]
            self.assertEqual(any(UNKNOWN_COMMANDS in text for text in found), caught, asked_s)

    def test_registers_that_withhold_a_value_without_cause(self) -> None:
        sent_s = self.sent_after(SENSOR, 10)[1] / 1e6
        for wait_s, quality, caught in (9, 3, False), (0.1, 3, True), (9, 2, True), (9, 4, True), (9, 5, True):
            self.show(SENSOR, sent_s + 0.05, 10, quality=1, age_s=0.06)
            (shown,) = self.lines("bridges/scanner.tsv")
            asked = str(micros(sent_s + wait_s))
            blank = ["scan", asked, "", shown[3], asked, f"7fc00000{quality:04x}{900:04x}"]
            self.rewrite("bridges/scanner.tsv", [shown, blank])
            self.assertEqual("modbus_wrong" in judge(self.plant, self.record).broken, caught, (wait_s, quality))

    def test_registers_that_call_a_dead_sensor_good(self) -> None:
        self.show(KILLED, 58.5, 55, quality=1, age_s=4)
        self.assert_caught("bridge_unnoticed")

    def test_a_write_that_comes_twice_though_it_was_refused(self) -> None:
        handed = next(line for line in self.lines("devices/PV-2.tsv") if line[0] == "handed")
        self.doctor("devices/PV-2.tsv", "handed", WRITTEN, lambda lines: [handed, *lines])
        self.doctor("bridges/writer.tsv", "refused", WRITTEN, lambda lines: [["refused", *handed[1:4]]])
        self.assert_caught("modbus_write", "not_sent_arrived")

    def test_registers_that_show_a_write_that_never_came(self) -> None:
        self.doctor("devices/PV-2.tsv", "handed", WRITTEN, lambda lines: lines[:len(lines) // 2])
        self.assert_caught("false_receipt")

    def test_a_message_that_is_valid_for_too_long(self) -> None:
        self.publish(f"readings/{SENSOR}", valid_until_ms=self.unix_ms(200))
        self.assert_caught("mqtt_age")

    def test_a_reading_that_a_stalled_broker_passes_on_out_of_turn(self) -> None:
        self.publish(f"readings/{SENSOR}", payload=self.sent_after(SENSOR, 57)[0])
        self.assert_caught("mqtt_backlog", "mqtt_wrong")

    def test_a_dead_sensor_that_is_published_as_admitted(self) -> None:
        self.publish(f"status/{KILLED}", state="admitted", valid_until_ms=self.unix_ms(58.5 + 4))
        self.assert_caught("bridge_unnoticed")

    def test_a_bridge_that_dies_unannounced_and_never_comes_back(self) -> None:
        self.unpublish(lambda line: 1000 * float(line[0]) > self.unix_ms(20))
        self.assert_caught("mqtt_will", "bridge_stuck")
