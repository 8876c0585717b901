"""`punctual mqtt --sparkplug`, through Debian's mosquitto and npm's sparkplug-payload."""
import os
import signal
import socket
import subprocess
import threading
import time
from collections import Counter
from contextlib import suppress
from datetime import datetime
from typing import Any

from live_broker import start_mosquitto
from live_plant import DEVICES, ServingTest, children_of, eventually
from sparkplug_host import COMMANDS, NAME, NODE, PACKAGES, STATE, Host, Point

FLOWS = """flow,device,direction,period_ms,deadline_ms,q,min,max,units,values,payload_bytes,fail_safe_value
PT-1.PV,PT-1,up,200,500,0.9,0,10,bar,,,
PT/2,PT-2,up,200,500,0.9,,,,flow:float[kg/h] empty:bool total:uint32,10,
PT-3.PV,PT-3,up,200,500,0.9,,,,,,
PV-1.OUT,PV-1,down,250,500,0.9,0,100,%,,,0
PV-1.TWO,PV-1,down,250,500,0.9,,,,speed:int16 run:bool,8,
"""
PRESSURE = "PT-1.PV/value"
VALVE = "PV-1.OUT/value"


def pass_on(source: socket.socket, sink: socket.socket) -> None:
    """As a link on which a birth takes longer than twice the shortest keep-alive."""
    with suppress(OSError):
        while data := source.recv(65536):
            time.sleep(11 if b"/NBIRTH/" in data else 0)
            sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


class BadOptions(ServingTest):
    def test_each_gets_its_cure(self) -> None:
        for options, said in ((["--sparkplug", "Site"], "a group and a node"),
                              (["--sparkplug", "Site/a#"], "no Sparkplug id"),
                              (["--sparkplug", NODE, "--prefix", "a"], "give no --prefix"),
                              (["--sparkplug", NODE, "--resend", "3"], "needs --primary-host"),
                              (["--allow-writes"], "need --sparkplug")):
            self.assertIn(said, self.punctual("mqtt", *options, status=2))
        place = self.scratch / "notes.txt"
        place.write_text("mine")
        said = self.punctual("mqtt", "--sparkplug", NODE, "--place", place, "--state", self.provision(), status=2)
        self.assertIn("no file of `mqtt --sparkplug`", said)
        self.assertEqual(place.read_text(), "mine")


class Sparkplug(ServingTest):
    def setUp(self) -> None:
        if not PACKAGES.exists():
            why = "tools/install-sparkplug has not installed sparkplug-payload"
            self.fail(why) if os.environ.get("PUNCTUAL_NO_SKIPS") else self.skipTest(why)
        super().setUp()
        (self.plant / "flows.csv").write_text(FLOWS)
        self.port = self.free_port()
        self.broker = start_mosquitto(self, self.scratch, self.port)
        self.host = Host(self.port)
        self.addCleanup(lambda: self.assertEqual(self.host.faults, []))
        self.addCleanup(self.host.die)
        self.host.connect()
        self.plant_run = self.run_plant()

    def start_bridge(self, *options: str) -> subprocess.Popen[str]:
        births = len(self.host.births)
        bridge = self.start("mqtt", "--broker", str(self.port), "--sparkplug", NODE, "--primary-host", NAME, *options)
        eventually(lambda: len(self.host.births) > births)
        self.await_reading()
        return bridge

    def await_reading(self, name: str = PRESSURE) -> Point:
        """One that is sampled from now on, and comes live."""
        now_ms = 1000 * time.time()
        return eventually(lambda: next((row for row in self.host.rows(name)
                                        if row.time_ms > now_ms and not row.is_historical), None))

    def await_stored(self, rows: int) -> None:
        """Until so many more readings of a flow are in history."""
        before = len(self.attempt("history", "PT-1.PV"))
        eventually(lambda: len(self.attempt("history", "PT-1.PV")) >= before + rows)

    def repeats(self, flow: str = "PT-1.PV", name: str = PRESSURE) -> int:
        """Waits until the host has each stored reading from its first to its latest. Returns how many came twice."""
        last = self.await_reading(name).properties["serial"]
        first = self.host.rows(name)[0].properties["serial"]

        def stored() -> dict[int, dict[str, Any]] | None:
            rows = {row["serial"]: row for row in self.attempt("history", flow) if first <= row["serial"] <= last}
            serials = {row.properties["serial"] for row in self.host.rows(name)}
            return rows if last in rows and set(rows) <= serials else None

        rows = eventually(stored)
        heard = [point for point in self.host.rows(name) if first <= point.properties["serial"] <= last]
        for point in heard:
            row = rows[point.properties["serial"]]
            self.assertAlmostEqual(point.value, row["value"], 4)
            if point.is_historical:
                self.assertAlmostEqual(point.time_ms, 1000 * datetime.fromisoformat(row["time"]).timestamp(), delta=1)
        return sum(count - 1 for count in Counter(point.properties["serial"] for point in heard).values())

    def repeats_in_a_new_session(self) -> int:
        """Only the rows that the dead host had may come again, and each of them once."""
        had = Counter(point.properties["serial"] for point in self.host.rows(PRESSURE))
        self.host.connect()
        repeats = self.repeats()
        heard = Counter(point.properties["serial"] for point in self.host.rows(PRESSURE))
        self.assertEqual(set((heard - had).values()), {1})
        return repeats

    def refusals(self) -> str:
        return "\n".join(row["detail"] for row in self.attempt("history", "--kind", "audit"))

    def test_a_birth_describes_each_value_and_comes_again_on_request(self) -> None:
        bridge = self.start_bridge()
        born = self.host.points[PRESSURE][0].properties
        self.assertEqual([born[key] for key in ("engUnit", "engLow", "engHigh", "readOnly")], ["bar", 0, 10, True])
        self.assertEqual([self.host.declared[f"PT%2F2/{name}"]["type"] for name in ("flow", "empty", "total")],
                         ["Float", "Boolean", "Int64"])
        self.assertEqual(eventually(lambda: self.host.shows(PRESSURE, "good")).properties["Quality"], 192)
        self.assertIn("admitted", [point.value for point in self.host.points["PT-1.PV/Flow State"]])
        self.assertIsNone(eventually(lambda: self.host.shows("PV-1.TWO/run", "fail_safe")).value)

        self.host.publish(COMMANDS, b"\x12\xff no payload")
        self.host.command({"name": VALVE, "type": "Float", "value": 5})
        self.host.command({"name": "Node Control/Rebirth", "type": "Boolean", "value": True})
        eventually(lambda: self.host.births == [0, 0])
        eventually(lambda: "without --allow-writes" in self.refusals())
        self.assertEqual(self.repeats(), 0)

        self.finish(self.plant_run, interrupt=True)
        self.assertEqual(eventually(lambda: self.host.shows(PRESSURE, "stale")).properties["Quality"], 500)
        self.finish(bridge, interrupt=True)
        eventually(lambda: self.host.deaths == [0])

    def test_a_brokers_outage_is_filled_through_a_gateways_death_and_a_change_of_the_lists(self) -> None:
        self.start_bridge()
        self.broker.kill()
        self.broker.wait()
        os.kill(children_of(self.plant_run)["GW-2"], signal.SIGKILL)
        self.await_stored(20)
        self.host.die()
        start_mosquitto(self, self.scratch, self.port)
        in_doubt = self.repeats_in_a_new_session()
        self.assertGreaterEqual(sum(point.is_historical for point in self.host.rows(PRESSURE)), 20)
        self.assertGreater(self.host.births[-1], self.host.births[0])

        (self.plant / "devices.csv").write_text(DEVICES.replace("PT-3", "PT-4"))
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-3", "PT-4").replace("0,10,bar", "0,20,bar"))
        self.punctual("apply", self.plant)
        self.assertEqual(self.repeats("PT-4.PV", "PT-4.PV/value"), 0)
        self.assertEqual(self.host.declared[PRESSURE]["properties"]["engHigh"]["value"], 20)
        self.assertEqual(self.repeats(), in_doubt)

    def test_a_broker_that_shuts_down_sends_the_hosts_will_and_nothing_is_missing(self) -> None:
        self.start_bridge()
        self.await_stored(15)
        self.finish(self.broker, interrupt=True)
        self.await_stored(10)
        self.host.die()
        start_mosquitto(self, self.scratch, self.port)
        self.repeats_in_a_new_session()

    def test_rows_from_before_the_span_of_resend_do_not_come_again(self) -> None:
        self.start_bridge("--resend", "2")

        def live() -> list[int]:
            return [point.properties["serial"] for point in self.host.rows(PRESSURE) if not point.is_historical]

        early = live()
        # Those are 5 s, which leaves one for the gap between bookmarks and two for a busy machine.
        eventually(lambda: len(live()) >= len(early) + 25)
        self.host.publish(STATE, self.host.state(False, self.host.since).encode(), "-r")
        eventually(lambda: self.host.deaths == [0])
        self.host.die()
        self.assertGreater(self.repeats_in_a_new_session(), 0)
        again = {point.properties["serial"] for point in self.host.rows(PRESSURE) if point.is_historical}
        self.assertEqual(again.intersection(early), set())

    def test_history_fills_the_gap_of_a_planned_stop_of_the_host_or_the_bridge(self) -> None:
        bridge = self.start_bridge()
        self.host.publish(STATE, self.host.state(False, self.host.since - 1).encode())
        self.await_reading()
        self.host.publish(STATE, self.host.state(False, self.host.since + 1).encode())
        eventually(lambda: self.host.deaths == [0])
        self.host.die()
        self.await_stored(10)
        in_doubt = self.repeats_in_a_new_session()
        twin = self.punctual("mqtt", "--broker", str(self.port), "--sparkplug", NODE, status=2)
        self.assertIn("another bridge", twin)
        self.finish(bridge, interrupt=True)
        self.await_stored(10)
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT/2", "PT-2.NEW"))
        self.punctual("apply", self.plant)
        last = self.attempt("history", "PT/2")[-1]
        self.start_bridge()
        row = eventually(lambda: next((row for row in self.host.rows("PT%2F2/flow")
                                       if row.properties["serial"] == last["serial"]), None))
        self.assertAlmostEqual(row.value, last["value"], 4)
        self.assertEqual(self.repeats(), in_doubt)
        self.assertEqual(sorted(set(self.host.births)), [0, 1, 2])

    def test_nothing_is_missing_after_the_death_of_a_frozen_host_or_of_the_bridge(self) -> None:
        bridge = self.start_bridge()
        assert self.host.listener
        self.host.listener.send_signal(signal.SIGSTOP)
        self.await_stored(10)
        self.host.die()
        self.host.connect()
        self.repeats()
        bridge.kill()
        self.await_stored(10)
        self.start_bridge()
        self.repeats()

    def test_a_gap_is_filled_with_the_values_that_its_rows_had(self) -> None:
        self.finish(self.start_bridge(), interrupt=True)
        self.await_stored(10)
        last = self.attempt("history", "PT/2")[-1]
        (self.plant / "flows.csv").write_text(FLOWS.replace("total:uint32,10", "total:uint32 more:uint8,11"))
        self.punctual("apply", self.plant)
        self.start_bridge()
        flow, more = (eventually(lambda: next((row for row in self.host.rows(f"PT%2F2/{name}")
                                               if row.properties["serial"] == last["serial"]), None))
                      for name in ("flow", "more"))
        self.assertAlmostEqual(flow.value, last["value"], 4)
        self.assertEqual((more.value, more.properties["condition"]), (None, "none"))

    def test_a_birth_gets_through_a_narrow_link(self) -> None:
        link = self.enterContext(socket.create_server(("127.0.0.1", 0)))

        def relay() -> None:
            with suppress(OSError):
                while True:
                    ends = link.accept()[0], socket.create_connection(("127.0.0.1", self.port))
                    for way in ends, ends[::-1]:
                        threading.Thread(target=pass_on, args=way, daemon=True).start()

        threading.Thread(target=relay, daemon=True).start()
        self.start("mqtt", "--broker", str(link.getsockname()[1]), "--sparkplug", NODE, "--primary-host", NAME)
        eventually(lambda: self.host.rows(PRESSURE))

    def test_a_host_commands_valves_within_their_limits_and_in_time(self) -> None:
        self.start_bridge("--allow-writes")
        self.assertFalse(self.host.points[VALVE][0].properties["readOnly"])
        for metric, age_s, said in (({"name": VALVE, "type": "Float", "value": 99}, 5, "timestamp"),
                                    ({"name": VALVE, "type": "Float", "value": 101}, 0, '"PV-1.OUT": 101'),
                                    ({"name": PRESSURE, "type": "Float", "value": 1}, 0, "no value of a valve"),
                                    ({"name": "PV-1.TWO/run", "type": "Boolean", "value": True}, 0, "each of its")):

            def is_refused() -> bool:
                self.host.command(metric, age_s=age_s)
                return said in self.refusals()

            eventually(is_refused)
        self.assertEqual(self.attempt("history", "--kind", "commands"), [])

        def moves() -> bool:
            self.host.command({"alias": self.host.declared[VALVE]["alias"], "type": "Double", "value": 42.5},
                              {"name": "PV-1.TWO/speed", "type": "Int16", "value": -3},
                              {"name": "PV-1.TWO/run", "type": "Boolean", "value": True})
            return all((value, is_historical) in [(each.value, each.is_historical) for each in self.host.points[name]]
                       for name, value in ((VALVE, 42.5), ("PV-1.TWO/speed", -3)) for is_historical in (False, True))

        eventually(moves)
        self.assertEqual({row["issuer"] for row in self.attempt("history", "--kind", "commands")},
                         {f"operator for 127.0.0.1:{self.port}"})
        self.assertEqual(eventually(lambda: self.host.shows(VALVE, "fail_safe")).value, 0)
        eventually(lambda: bool(self.host.rows(VALVE)[-1].properties["condition"] == "fail_safe"))

    def sent(self) -> list[float]:
        return [row["value"] for row in self.attempt("history", "PV-1.OUT", "--kind", "commands") if row["outcome"]]

    def test_each_write_is_sent_in_time_or_refused_with_its_reason(self) -> None:
        bridge = self.start_bridge("--allow-writes")

        def write(*values: float) -> None:
            self.host.command(*({"name": VALVE, "type": "Float", "value": value} for value in values))

        def pulses() -> bool:
            write(1, 2)
            return {1, 2} <= set(self.sent())

        eventually(pulses)
        bridge.send_signal(signal.SIGSTOP)
        write(3)
        time.sleep(0.3)
        bridge.send_signal(signal.SIGCONT)
        self.host.command(*({"name": f"no valve {number}", "type": "Float", "value": 1} for number in range(1, 8)))
        eventually(lambda: "no valve 7" in self.refusals())
        self.finish(bridge, interrupt=True)
        self.assertNotIn(3, self.sent())
