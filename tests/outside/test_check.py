"""A kept record of the pilot keeps every promise, and no longer does once it is doctored.

It is of `check_promises.py plants/pilot RECORD --short`, which test_short_run.py runs live.
"""
import json
import shutil
from collections.abc import Callable

from check.gateway_rules import UNKNOWN_COMMANDS
from check.judge import judge
from check.record import Record, micros
from doctoring import FIRST, RESTARTED, STANDBY, Doctoring, shifted
from program import SOURCE

PLANT = SOURCE / "plants" / "pilot"
# The short plan kills these two at 20 s, and the first controller at 26 s.
SENSOR, VALVE = "PT-1014", "PV-1003"
READINGS, COMMANDS = f"{SENSOR}.PV", f"{VALVE}.OUT"
SLOW_SENSOR, SLOW = "LT-1026", "LT-1026.PV"


class CheckTest(Doctoring):
    plant = PLANT
    archive = SOURCE / "tests" / "outside" / "pilot-record.tar.xz"

    def make_first_callback_late(self, file: str, kind: str, flow: str) -> None:
        """By one microsecond."""
        record = Record(PLANT, self.original)
        sent, deadline = record.offered(flow), record.duration(flow, "deadline_ms")
        self.doctor(file, kind, flow, lambda lines: [
            [*lines[0][:-1], str(sent[lines[0][3]] + deadline + 1 - int(lines[0][1]))], *lines[1:]])

    def doctor_rows(self, kind: str, flow: str, change: Callable[[list[str]], list[str]]) -> None:
        self.doctor("history/sweeper.tsv", kind, flow,
                    lambda answers: [[*answers[0][:4], " ".join(change(answers[0][4].split())), *answers[0][5:]]])

    def answer_emptily(self, asked_s: float, since_s: float, until_s: float, doubt: str = "") -> None:
        zero_unix_s = json.loads((self.record / "run.json").read_text())["zero_unix_s"]
        asked, since, until = (str(micros(time)) for time in (asked_s, zero_unix_s + since_s, zero_unix_s + until_s))
        self.doctor("history/prober.tsv", "probe", READINGS,
                    lambda lines: [["probe", asked, READINGS, doubt, "", since, until, asked]])

    def add_a_calm(self, cause: str, delivered: bool = True) -> None:
        """The run goes on until 125 s for one sensor that no fault touched, which is marked from 44 s on."""
        run = json.loads((self.record / "run.json").read_text())
        (self.record / "run.json").write_text(json.dumps({**run, "plan": {**run["plan"], "stop_s": 125}}))
        times = range(micros(60), micros(125), micros(4))
        self.doctor(f"devices/{SLOW_SENSOR}.tsv", "sent", SLOW,
                    lambda lines: lines + [["sent", str(time), SLOW, f"{time:010}"] for time in times])
        self.doctor(STANDBY, "reading", SLOW, lambda lines: lines + [
            ["reading", str(time + 1), SLOW, f"{time:010}", str(time), "0"] for time in times if delivered])
        self.doctor(STANDBY, "status", SLOW, lambda lines: [
            ["status", "1", SLOW, "admitted", "none", "", "0"],
            ["status", str(micros(44)), SLOW, "degraded", cause, "a reason", "0"]])

    def add_a_backup(self, status: int, gateways: int) -> None:
        """It begins at 40 s, and has so many of the disks as they were at the power cut."""
        run = json.loads((self.record / "run.json").read_text())
        run["plan"]["faults"].append({"type": "backup", "at_s": 40, "for_s": 0})
        (self.record / "run.json").write_text(json.dumps({**run, "backup_status": status}))
        (self.record / "backup").mkdir()
        for store in sorted((self.record / "disks/44.000").iterdir())[:gateways]:
            shutil.copy(store, self.record / "backup")

    def first_reading(self) -> str:
        return next(line[3] for line in self.lines(FIRST) if (line[0], line[2]) == ("reading", READINGS))

    def test_every_promise_is_kept(self) -> None:
        self.assertEqual(judge(self.plant, self.record).broken, {})

    def test_a_late_reading(self) -> None:
        self.doctor(FIRST, "reading", READINGS, lambda lines: [*lines[:-1], shifted(lines[-1], 120_001)])
        self.assert_caught("late")

    def test_a_reading_again_after_the_restart(self) -> None:
        again = ["reading", "28000000", READINGS, self.first_reading(), "0", "0"]
        self.doctor(RESTARTED, "reading", READINGS, lambda lines: [again, *lines])
        self.assert_caught("duplicate")

    def test_readings_swapped_and_altered(self) -> None:
        self.doctor(FIRST, "reading", READINGS,
                    lambda lines: [lines[1], lines[0], [*lines[2][:3], "0123456789", "0", "0"], *lines[3:]])
        self.assert_caught("reordered", "altered")

    def test_a_receipt_for_what_the_valve_never_had(self) -> None:
        self.doctor(f"devices/{VALVE}.tsv", "handed", COMMANDS, lambda lines: lines[len(lines) // 2:])
        self.assert_caught("false_receipt", "history_wrong")

    def test_readings_that_stop_without_a_mark(self) -> None:
        self.doctor(STANDBY, "reading", READINGS, lambda lines: [])
        self.doctor(STANDBY, "status", READINGS, lambda lines: [["status", "1", READINGS, "admitted", "none", "", "0"]])
        self.assert_caught("window", "overpromised", "silent", "unnoticed")

    def test_two_seconds_of_total_loss_without_a_mark(self) -> None:
        """The flow is admitted only from the loss on, so that the run's own losses, as at its start, are no misses."""
        lost = {payload: time for payload, time in Record(PLANT, self.original).offered(READINGS).items()
                if micros(16) < time < micros(18.2)}
        first, subject = min(lost.values()), f"{READINGS} at second-controller"
        self.doctor(STANDBY, "reading", READINGS, lambda lines: [line for line in lines if line[3] not in lost])
        due = first + micros(2.12)
        unmarked = f"{subject}: nothing on time for 2 s from {first} us, and still admitted"
        for marked, expected in (due, []), (due + 1, [unmarked]):
            self.doctor(STANDBY, "status", READINGS, lambda lines: [
                ["status", str(first), READINGS, "admitted", "none", "", "0"],
                ["status", str(marked), READINGS, "degraded", "missing", "a reason", "0"]])
            self.assertEqual([found for found in judge(self.plant, self.record).broken["silent"] if subject in found],
                             expected)

    def test_a_hopeless_flow_that_is_admitted_again_and_again(self) -> None:
        self.add_a_calm("missing", delivered=False)
        self.doctor(STANDBY, "status", SLOW, lambda lines: lines + [
            ["status", str(micros(sent_s + after_s)), SLOW, state, "missing", "a reason", "0"]
            for sent_s in range(60, 125, 4) for after_s, state in ((-0.5, "admitted"), (1, "degraded"))])
        self.assert_caught("relapsing")

    def test_marks_that_break_the_rules(self) -> None:
        states = ["admitted", "degraded", "admitted", "refused"]
        self.doctor(STANDBY, "status", READINGS, lambda lines: [
            ["status", str(time), READINGS, state, "none", "", "0"] for time, state in enumerate(states)])
        self.assert_caught("flicker", "no_reason", "bad_state")

    def test_a_reading_that_had_one_disk_at_the_power_cut(self) -> None:
        at_the_cut = min((self.record / "disks").iterdir(), key=lambda folder: float(folder.name))
        for file in sorted(at_the_cut.iterdir())[1:]:
            file.write_text(file.read_text().replace(f"{READINGS},{self.first_reading()}\n", ""))
        self.assert_caught("unreplicated")

    def test_history_that_lost_a_reading(self) -> None:
        lost = self.first_reading()
        self.doctor_rows("arrivals", READINGS, lambda rows: [row for row in rows if not row.startswith(lost)])
        self.assert_caught("history_lost")

    def test_an_empty_answer_that_calls_itself_whole(self) -> None:
        self.answer_emptily(35, -1e9, 1e9)
        self.assert_caught("history_not_whole")

    def test_an_empty_answer_about_the_last_seconds(self) -> None:
        self.answer_emptily(20, 12, 1e9)
        self.assert_caught("history_not_whole")

    def test_a_span_that_ends_too_soon(self) -> None:
        self.doctor_rows("span", READINGS, lambda rows: rows[:len(rows) // 2])
        self.assert_caught("history_lost")

    def test_a_span_that_goes_on_past_its_end(self) -> None:
        newest = next(line for line in self.lines("history/sweeper.tsv")
                      if (line[0], line[2]) == ("arrivals", READINGS))[4].split()[-1]
        self.doctor_rows("span", READINGS, lambda rows: [*rows, newest])
        self.assert_caught("history_span")

    def test_an_answer_in_doubt_with_only_one_gateway_away(self) -> None:
        self.answer_emptily(17.5, -1e9, 1e9, doubt="who knows")
        self.assert_caught("needless_doubt")

    def test_doubt_about_a_span_long_before_the_power_cut(self) -> None:
        self.doctor("history/sweeper.tsv", "span", READINGS, lambda lines: [
            [*shifted(line, micros(10))[:3], "who knows", *line[4:]] for line in lines])
        self.assert_caught("needless_doubt")

    def test_doubt_that_outlasts_the_power_cut(self) -> None:
        self.answer_emptily(62, -1e9, 1e9, doubt="who knows")
        self.assert_caught("needless_doubt")

    def test_doubt_of_commands_where_a_controller_died_alone(self) -> None:
        zero_unix_s = json.loads((self.record / "run.json").read_text())["zero_unix_s"]
        asked = str(micros(62))
        span = [str(micros(zero_unix_s + time)) for time in (25, 27)]
        self.doctor("history/prober.tsv", "commands", COMMANDS,
                    lambda lines: [["commands", asked, COMMANDS, UNKNOWN_COMMANDS, "", *span, asked]])
        self.assert_caught("needless_doubt")

    def test_readings_that_wait_for_a_paused_gateway(self) -> None:
        kept = [line for line in self.lines(FIRST) if line[0] != "reading" or not 17 < int(line[1]) / 1e6 < 17.8]
        self.rewrite(FIRST, kept)
        self.assert_caught("stalled")

    def test_a_dead_sensor_that_is_blamed_on_its_path(self) -> None:
        self.doctor(STANDBY, "status", READINGS, lambda lines: [
            ["status", "1", READINGS, "admitted", "none", "", "0"],
            ["status", str(micros(21)), READINGS, "degraded", "weak_link", "a reason", "0"]])
        self.assert_caught("wrong_cause")

    def test_a_reading_of_a_closed_flow(self) -> None:
        closed = json.loads((self.record / "run.json").read_text())["plan"]["closed_flow"]
        reading = ["reading", str(micros(14)), closed, "0123456789", str(micros(13.9)), "0"]
        self.doctor(FIRST, "reading", closed, lambda lines: [*lines, reading])
        self.assert_caught("while_closed")

    def test_a_sound_flow_that_stays_marked_until_it_is_admitted(self) -> None:
        self.add_a_calm("shed")
        self.assert_caught("not_returned")
        self.doctor(STANDBY, "status", SLOW,
                    lambda lines: [*lines, ["status", str(micros(100)), SLOW, "admitted", "none", "", "0"]])
        self.assertNotIn("not_returned", judge(self.plant, self.record).broken)

    def test_a_sensor_that_still_takes_its_marked_flow_for_admitted(self) -> None:
        self.add_a_calm("shed")
        self.doctor(RESTARTED, "status", SLOW, lambda lines: [])
        for word in "admitted", "degraded":
            self.doctor(f"devices/{SLOW_SENSOR}.tsv", "state", SLOW, lambda lines: [["state", "1", SLOW, word]])
            self.assertEqual(SLOW in " ".join(judge(self.plant, self.record).broken["wrong_grant"]), word == "admitted")

    def test_a_revoked_client_that_still_reads(self) -> None:
        run = json.loads((self.record / "run.json").read_text())
        run["plan"]["faults"].append({"type": "revoke", "at_s": 5, "for_s": 1, "devices": ["revoked"]})
        (self.record / "run.json").write_text(json.dumps(run))
        shutil.copy(self.record / "history/prober.tsv", self.record / "history/revoked.tsv")
        self.assert_caught("revoked")

    def test_a_limited_client_that_reads_other_flows_and_after_its_end(self) -> None:
        run = json.loads((self.record / "run.json").read_text())
        run["plan"].update(limited_flows=[READINGS], limited_until_s=30)
        (self.record / "run.json").write_text(json.dumps(run))
        shutil.copy(self.record / "history/prober.tsv", self.record / "history/limited.tsv")
        self.assert_caught("beyond_rights", "expired")

    def test_a_backup_may_lack_a_store_if_it_says_so_but_no_reading(self) -> None:
        self.add_a_backup(status=1, gateways=2)
        self.assertEqual(judge(self.plant, self.record).broken, {})
        for store in (self.record / "backup").iterdir():
            store.write_text(store.read_text().replace(f"{READINGS},{self.first_reading()}\n", ""))
        self.assert_caught("backup_short")

    def test_a_backup_that_lacks_a_store_in_silence(self) -> None:
        self.add_a_backup(status=0, gateways=2)
        self.assert_caught("backup_status")

    def test_a_flow_that_waits_for_a_budget_that_it_has(self) -> None:
        self.add_a_calm("budget_spent")
        self.assert_caught("false_budget")

    def test_a_flow_that_never_carries_anything_again(self) -> None:
        self.add_a_calm("device_silent", delivered=False)
        self.assert_caught("stuck")

    def test_history_without_reasons_and_issuers(self) -> None:
        for kind, flow in (("statuses", READINGS), ("commands", COMMANDS)):
            self.doctor_rows(kind, flow, lambda rows: [row.rpartition(":")[0] + ":" for row in rows])
        self.assert_caught("history_status", "history_command", "history_wrong")

    def say_that_the_controller_fell_silent(self, time: int) -> None:
        at = time + Record(PLANT, self.original).zero_unix
        self.doctor_rows("statuses", READINGS, lambda rows: [*rows, f":2:{at}:{micros(2)}:"])

    def test_history_that_calls_a_controller_silent_while_it_promises(self) -> None:
        told = Record(PLANT, self.original).told("status", READINGS)
        self.say_that_the_controller_fell_silent(micros(1) + min(time for time, (state, *_) in told
                                                                 if state == "admitted"))
        self.assert_caught("history_wrong")

    def test_history_may_answer_a_mark_only_if_a_controller_had_the_flow_admitted(self) -> None:
        record = Record(PLANT, self.original)
        first_admitted = min(time for time, (state, *_) in record.told("status", READINGS) if state == "admitted")
        for time, is_true in (micros(1) + first_admitted, True), (first_admitted - micros(1), False):
            at = time + record.zero_unix
            self.doctor_rows("statuses", READINGS, lambda rows: [*rows, f":2:{at}:0:", f":1:{at + 2000}:0:"])
            found = judge(self.plant, self.record).broken["history_wrong"]
            self.assertEqual(any("told of admitted" in each for each in found), not is_true)

    def test_history_may_call_a_controller_silent_while_none_promises(self) -> None:
        self.say_that_the_controller_fell_silent(0)
        self.assertEqual(judge(self.plant, self.record).broken, {})

    def test_history_with_a_command_that_nobody_sent(self) -> None:
        self.doctor_rows("commands", COMMANDS, lambda rows: [*rows, "0123456789:0:0:0:"])
        self.assert_caught("history_wrong")

    def test_a_reading_that_is_stamped_in_time_and_comes_late(self) -> None:
        self.make_first_callback_late(FIRST, "reading", READINGS)
        self.assert_caught("backdated")

    def test_a_command_that_is_stamped_in_time_and_comes_late(self) -> None:
        self.make_first_callback_late(f"devices/{VALVE}.tsv", "handed", COMMANDS)
        self.assert_caught("backdated")

    def test_a_status_that_is_told_late(self) -> None:
        flow = next(line[2] for line in self.lines(FIRST) if line[0] == "status")
        self.doctor(FIRST, "status", flow, lambda lines: [[*lines[0][:-1], "300000"], *lines[1:]])
        self.assert_caught("backdated")

    def test_a_reading_that_is_older_than_it_says(self) -> None:
        self.doctor(FIRST, "reading", READINGS, lambda lines: [[*line[:4], line[1], "0"] for line in lines])
        self.assert_caught("too_young")

    def test_a_watchdog_that_fires_just_after_a_command(self) -> None:
        handed = next(line for line in self.lines(f"devices/{VALVE}.tsv") if line[0] == "handed")
        self.doctor(f"devices/{VALVE}.tsv", "watchdog", COMMANDS,
                    lambda lines: [shifted(["watchdog", *handed[1:3]], 1), *lines])
        self.assert_caught("false_watchdog")

    def test_a_receipt_that_is_told_after_its_time(self) -> None:
        self.doctor(FIRST, "result", COMMANDS,
                    lambda lines: [shifted(line, 1_100_000) if line[4] == "confirmed" else line for line in lines])
        self.assert_caught("one_result")

    def test_history_that_repeats_a_row_and_lacks_the_notes(self) -> None:
        self.doctor_rows("arrivals", READINGS, lambda rows: [rows[0], *rows])
        self.doctor_rows("statuses", READINGS, lambda rows: [])
        self.doctor_rows("commands", COMMANDS, lambda rows: [])
        self.assert_caught("history_wrong", "history_status", "history_command")

    def test_wrong_times_of_day(self) -> None:
        run = json.loads((self.record / "run.json").read_text())
        (self.record / "run.json").write_text(json.dumps({**run, "zero_unix_s": run["zero_unix_s"] + 0.1}))
        self.assert_caught("history_time")

    def test_a_slow_standby(self) -> None:
        self.doctor(STANDBY, "charge", COMMANDS, lambda lines: [shifted(line, 1_000_000) for line in lines])
        self.assert_caught("slow_takeover")

    def test_a_primary_that_takes_the_valve_back(self) -> None:
        self.doctor(RESTARTED, "charge", COMMANDS, lambda lines: [["charge", "30000000", COMMANDS, "gained"]])
        self.assert_caught("taken_back")

    def test_a_valve_that_obeys_an_old_command_and_has_no_watchdog(self) -> None:
        self.doctor(f"devices/{VALVE}.tsv", "handed", COMMANDS, lambda lines: [lines[1], lines[0], *lines[2:]])
        self.doctor(f"devices/{VALVE}.tsv", "watchdog", COMMANDS, lambda lines: [])
        self.assert_caught("unfenced", "watchdog")

    def test_results_that_are_false_or_absent(self) -> None:
        self.doctor(FIRST, "result", COMMANDS, lambda lines: [[*line[:4], "not_sent"] for line in lines[1:]])
        self.assert_caught("not_sent_arrived", "one_result")

    def test_a_plant_that_did_nothing(self) -> None:
        for file in self.record.glob("*/*.tsv"):
            file.write_text("")
        self.assert_caught("untried")
