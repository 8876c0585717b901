"""The Python module on a running plant."""
import ctypes
import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path
from unittest import mock

from live_plant import FLOWS, ServingTest, children_of, eventually, state_of
from program import SOURCE

PACKAGES = str(Path(os.environ["PUNCTUAL_BUILD"]) / "python")
sys.path.insert(0, PACKAGES)
import punctual  # noqa: E402

DEADLINE_S = 0.5
WAITER = """
import punctual, threading
with punctual.connect(role="primary") as plant:
    threading.Thread(target=list, args=[punctual.connect().events()], daemon=True).start()
    try:
        print("waiting", flush=True)
        next(plant.readings())
    except KeyboardInterrupt:
        print("interrupted")
"""
# The C library's exit handlers run last. This one stops the process, so that its threads can be counted.
LEAVER = """
import ctypes, punctual, signal
ctypes.pythonapi.Py_IncRef(ctypes.py_object(punctual.connect()))  # As a daemon thread's frame would keep it.
libc = ctypes.CDLL("libc.so.6")
libc["__cxa_atexit"](libc["raise"], ctypes.c_void_p(signal.SIGSTOP), None)
"""


def hold_the_gil(seconds: float) -> None:
    ctypes.PyDLL("libc.so.6").usleep(int(seconds * 1e6))


class PythonTest(ServingTest):
    def setUp(self) -> None:
        super().setUp()
        self.access = self.state / "clients/operator"
        self.enterContext(mock.patch.dict(os.environ, PYTHONPATH=PACKAGES))

    def python(self, *arguments: str | Path) -> subprocess.Popen[str]:
        return self.start(*arguments, program=Path(sys.executable))


class Readings(PythonTest):
    def test_a_late_reading_never_looks_on_time(self) -> None:
        self.run_plant()
        plant = self.enterContext(punctual.connect(self.access))
        plant.subscribe("pt-1")
        kept = next(each for each in plant.readings(60) if each.quality == "good")
        self.assertEqual((kept.flow, kept.on_time), ("PT-1.PV", True))

        def take(seconds: float, pause: float) -> list[int]:
            serials = []
            for reading in plant.readings(seconds):
                self.assertLess(time.time() - reading.time.timestamp(), DEADLINE_S + 0.1)
                serials.append(reading.serial)
                time.sleep(pause)
            return serials

        with self.subTest("another thread holds the GIL while this one waits"), ThreadPoolExecutor() as threads:
            taking = threads.submit(take, 3, 0)
            time.sleep(0.5)
            hold_the_gil(1.5)
            serials = taking.result()
            self.assertEqual(serials, sorted(set(serials)))
            self.assertGreaterEqual(plant.late_readings, 3)
        self.assertEqual((kept.on_time, kept.quality), (False, "stale"))
        self.assertGreater(kept.age, 3)

        with self.subTest("the loop's body is slow, and the flow is marked for it"):
            before = plant.late_readings
            self.assertGreaterEqual(len(take(3, 1)), 2)
            self.assertGreater(plant.late_readings, before + 5)
            self.assertEqual(plant.status("PT-1.PV").state, "degraded")
            states = [event.state for event in plant.events(0.1) if isinstance(event, punctual.FlowStatus)]
            self.assertIn("degraded", states[states.index("admitted"):])

        plant.unsubscribe("PT-1.PV")
        self.assertEqual(list(plant.readings(0.5)), [])

    def test_no_reading_is_good_once_its_flows_mark_has_been_given(self) -> None:
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-1,up,200,500", "PT-1,up,200,4000"))
        run = self.run_plant()
        plant = self.enterContext(punctual.connect(self.access))
        plant.subscribe("PT-1.PV")
        next(each for each in plant.readings(60) if each.quality == "good")
        list(plant.events(0.1))
        time.sleep(1)
        os.kill(children_of(run)["air"], signal.SIGSTOP)
        self.addCleanup(os.kill, children_of(run)["air"], signal.SIGCONT)
        eventually(lambda: plant.status("PT-1.PV").state == "degraded")
        self.assertEqual({event.state for event in plant.events(0.1) if isinstance(event, punctual.Reading)},
                         {"degraded"})

    def test_a_backlog_marks_the_flow_before_it_can_overdraw_the_window(self) -> None:
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-1,up,200,500,0.9", "PT-1,up,50,3000,0.99"))
        self.run_plant()
        plant = self.enterContext(punctual.connect(self.access))
        plant.subscribe("PT-1.PV")
        last = next(each for each in plant.readings(90) if each.quality == "good")
        for event in plant.events(30):
            if isinstance(event, punctual.Reading):
                last = event
                time.sleep(0.15)
            elif isinstance(event, punctual.FlowStatus) and event.state == "degraded":
                break
        # Every reading since the last one taken was promised. The budget of 20 lasts for 1 s of them.
        self.assertLess(last.age, 2)

    def test_promised_readings_outlast_unsubscribing(self) -> None:
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-1,up,200,500,", "PT-1,up,200,10000,"))
        self.run_plant()
        plant = self.enterContext(punctual.connect(self.access))
        plant.subscribe("PT-1.PV")
        next(each for each in plant.readings(90) if each.quality == "good")
        time.sleep(2)
        plant.unsubscribe("PT-1.PV")
        self.assertGreaterEqual(len(list(plant.readings(1))), 5)

    def test_no_thread_of_a_connection_runs_on_into_the_exit_handlers(self) -> None:
        self.run_plant()
        with mock.patch.dict(os.environ, PUNCTUAL_ACCESS=str(self.access)):
            leaver = self.python("-c", LEAVER)
        self.addCleanup(leaver.kill)
        eventually(lambda: state_of(leaver.pid) == "T")
        self.assertEqual(len(os.listdir(f"/proc/{leaver.pid}/task")), 1)

    def test_waits_end_and_mistakes_are_named(self) -> None:
        run = self.run_plant()
        with mock.patch.dict(os.environ, PUNCTUAL_ACCESS=str(self.access)):
            waiter = self.python("-c", WAITER)
        assert waiter.stdout
        self.assertEqual(waiter.stdout.readline(), "waiting\n")
        self.assertEqual(self.finish(waiter, interrupt=True), "interrupted\n")

        reader = self.punctual("credential", "hmi").strip()
        self.assertRaisesRegex(ValueError, "may not command", punctual.connect, reader, role="primary")
        self.assertRaisesRegex(ValueError, "nowhere", punctual.connect, self.scratch / "nowhere")
        plant = self.enterContext(punctual.connect(reader))
        self.assertRaises(PermissionError, plant.valve, "PV-1.OUT")
        self.assertRaisesRegex(ValueError, 'did you mean "PT-1.PV"', plant.subscribe, "PT-1.PW")
        self.assertRaisesRegex(ValueError, "no time zone", list, plant.history("PT-1.PV", datetime.now()))
        self.assertRaises(ValueError, plant.readings, float("nan"))
        self.assertEqual([each.gateway for each in plant.gateways()], ["GW-1", "GW-2", "GW-3"])

        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-3.PV,PT-3,up,200,500,0.9\n", ""))
        plant.subscribe("PT-3.PV")
        stored = next(plant.readings(60)).serial
        self.punctual("apply", self.plant)
        self.assertTrue(any(isinstance(event, punctual.PlantChange) for event in plant.events(10)))
        self.assertEqual([flow.name for flow in plant.flows()], ["PT-1.PV", "PT-2.PV", "PV-1.OUT"])
        self.assertIn(stored, [row.serial for row in plant.history("PT-3.PV")])

        self.finish(run, interrupt=True)
        self.assertRaises(punctual.IncompleteHistory, list, plant.history("PT-1.PV"))
        self.assertRaisesRegex(ConnectionError, "no gateway answers", punctual.connect, reader, timeout=0.2)
        with ThreadPoolExecutor() as threads:
            waiting = threads.submit(lambda: list(plant.readings()))
            plant.close()
            self.assertRaises(ConnectionError, waiting.result)
        self.assertRaises(ConnectionError, plant.flows)


class Commands(PythonTest):
    def test_the_example_meters_a_batch_and_history_has_it(self) -> None:
        shutil.copytree(SOURCE / "examples/instrument/plant", self.plant, dirs_exist_ok=True)
        self.run_plant("--without", "SKID")
        skid = self.start(self.state / "devices", program=Path(os.environ["PUNCTUAL"]).with_name("instrument_skid"))
        assert skid.stdout
        self.assertRegex(self.finish(self.python(SOURCE / "examples/python/batch.py", self.access)),
                         r"\{'flow': 5.0, 'total': 1\d, 'empty': False\}\n$")
        self.assertEqual([skid.stdout.readline(), skid.stdout.readline()], ["open\n", "shut\n"])

        with punctual.connect(self.access, role="primary") as plant, plant.valve("PUMP.OUT") as pump:
            self.assertEqual(plant.flow("pump.out").variables[0], punctual.Variable("speed", "int32", "rpm"))
            self.assertEqual((plant.flow("XV.OUT").watchdog, plant.flow("XV.OUT").fail_safe), (3, {"value": False}))
            self.assertRaisesRegex(ValueError, "carries readings", plant.valve, "PT.PV")
            self.assertRaisesRegex(ValueError, "0.5 is not true, false, 1 or 0", pump.send, 900, run=0.5)
            self.assertRaises(ValueError, pump.send, float("nan"), True)
            pump.wait_until_ready(60)
            pump.send(run=True, speed=900).wait()

        end = datetime.now(UTC)
        time.sleep(DEADLINE_S)
        with punctual.connect(self.access) as plant:
            commands = [row for row in plant.command_history("PUMP.OUT") if row.outcome != "fail_safe"]
            self.assertEqual([(row.values, row.outcome, row.issuer) for row in commands],
                             [({"speed": 900, "run": True}, "confirmed", "operator")])
            self.assertEqual([row.units["speed"] for row in commands], ["rpm"])
            self.assertIs([row for row in plant.history("XV.OUT") if row.quality != "fail_safe"][-1].value, False)
            self.assertEqual([(row.serial, row.payload.hex(), row.fault) for row in plant.history("FT.PV", end=end)],
                             [(row["serial"], row["payload"], row.get("fault", ""))
                              for row in self.attempt("history", "FT.PV", "--to", end.isoformat())])
            self.assertEqual([row.state for row in plant.status_history("XV.OUT")],
                             [row["state"] for row in self.attempt("history", "XV.OUT", "--kind", "status")])

    def test_a_program_that_idles_with_a_valve_sees_its_command_end_and_its_late_readings(self) -> None:
        run = self.run_plant()
        with punctual.connect(self.access, role="primary") as plant, plant.valve("PV-1.OUT") as valve:
            plant.subscribe("PT-1.PV")
            valve.wait_until_ready(60)
            last = list(plant.readings(2))[-1]
            before = plant.late_readings
            time.sleep(4)
            skipped = list(plant.readings(1))[0].serial - last.serial - 1
            self.assertGreaterEqual(plant.late_readings - before, skipped * 3 // 4)

            valve.wait_until_ready(60)
            device = children_of(run)["PV-1"]
            os.kill(device, signal.SIGSTOP)
            self.addCleanup(os.kill, device, signal.SIGCONT)
            command = valve.send(1)
            eventually(command.done, 20)
            self.assertRaises(punctual.Unconfirmed, command.wait)

    def test_a_standby_takes_the_valve_of_a_program_that_hangs(self) -> None:
        self.run_plant()
        with (punctual.connect(self.access, role="primary") as plant, plant.valve("PV-1.OUT") as valve,
              punctual.connect(self.access, role="standby") as standby):
            valve.wait_until_ready(60)
            spare = standby.valve("PV-1.OUT")
            for _ in range(8):
                valve.send(1)
                self.assertRaisesRegex(TimeoutError, "PV-1.OUT is ", spare.wait_until_ready, 0.25)
            self.assertRaises(punctual.NotSent, spare.send(2).wait)

            spare.wait_until_ready()
            spare.send(2).wait()
            self.assertRaises(punctual.CommandError, valve.send(3).wait)
            valve.wait_until_ready(take_over=True)
            eventually(lambda: plant.status("PV-1.OUT").in_charge and not standby.status("PV-1.OUT").in_charge)

    def test_a_promised_takeover_keeps_the_valve_in_place(self) -> None:
        (self.plant / "flows.csv").write_text(FLOWS.replace(",q\n", ",q,watchdog_ms\n").rstrip() + ",900\n")
        self.run_plant()
        self.start("send", "PV-1.OUT", "7", "--hold", "--wait", "60")
        eventually(lambda: self.attempt("history", "--kind", "receipts"))
        with punctual.connect(self.access, role="primary") as plant, plant.valve("PV-1.OUT") as valve:
            valve.wait_until_ready(60, promised=True, take_over=True)
            valve.send(5).wait()
            moves = [row.value for row in plant.history("PV-1.OUT")]
        self.assertEqual(set(moves[moves.index(7):moves.index(5)]), {7})

    def test_a_program_that_was_idle_takes_its_valve_back_with_its_first_call(self) -> None:
        self.run_plant()
        with punctual.connect(self.access, role="primary") as plant, plant.valve("PV-1.OUT") as valve:
            valve.wait_until_ready(60)
            self.start("controller", "--standby")
            for _ in range(3):
                before = len(self.attempt("history", "--kind", "receipts"))
                eventually(lambda: len(self.attempt("history", "--kind", "receipts")) > before + 8)
                valve.wait_until_ready(take_over=True)
