"""The MQTT bridge, with Debian's mosquitto on loopback."""
import itertools
import json
import os
import re
import select
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path
from typing import Any
from unittest import mock

from known_issue import equal_to, expect_known_issue
from live_broker import SUBSCRIBE, start_mosquitto
from live_plant import FLOWS, LiveTest, eventually

ODD_NAME = "Süd/#1 +5%$"
ODD_LEVEL = "Süd%2F%231 %2B5%25%24"


class Mqtt(LiveTest):
    def setUp(self) -> None:
        super().setUp()
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-3.PV", ODD_NAME))
        self.port = str(self.free_port())
        self.start("run", self.plant)
        eventually(self.readings)

    def start_broker(self, settings: str = "allow_anonymous true") -> subprocess.Popen[str]:
        return start_mosquitto(self, self.scratch, self.port, settings)

    def start_bridge_with_its_log(self, *options: str) -> subprocess.Popen[str]:
        command = [os.environ["PUNCTUAL"], "mqtt", "--broker", self.port, *options]
        bridge = self.enterContext(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
        self.addCleanup(bridge.kill)
        return bridge

    def messages(self, topic: str, *options: str) -> dict[str, Any]:
        """The last on each topic within a second."""
        command = [*SUBSCRIBE, "-p", self.port, "-W", "1", "-F", "%t\t%p", "-t", topic]
        lines = subprocess.run([*command, *options], capture_output=True, text=True).stdout.splitlines()
        return {line.split("\t")[0]: json.loads(line.split("\t")[1]) for line in lines}

    def states(self) -> dict[str, str]:
        return {status["flow"]: status["state"] for status in self.messages("punctual/status/+").values()}

    def is_online(self) -> bool:
        said = self.messages("punctual/bridge").get("punctual/bridge", {"online": False})
        return bool(said["online"]) and 0 < said["valid_until_ms"] - 1000 * time.time() <= 4000

    def test_bridges_of_two_plants_share_a_broker_and_two_of_one_are_told_of_their_clash(self) -> None:
        self.start_broker()
        self.punctual("init", "other")
        other = self.scratch / "other-state"
        self.start("run", self.scratch / "other", "--state", other)
        eventually(lambda: (other / "clients/operator/credential.pem").exists())
        bridges = self.start_bridge_with_its_log(), self.start_bridge_with_its_log("--state", str(other))
        for bridge in bridges:
            assert bridge.stderr
            self.assertIn("publishing", bridge.stderr.readline())
        command = [*SUBSCRIBE, "-p", self.port, "-W", "5", "-t", "punctual/bridge"]
        said = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()
        self.assertEqual({json.loads(line)["online"] for line in said}, {True})

        twin = self.start_bridge_with_its_log()
        assert twin.stderr
        self.assertTrue(any("has the same prefix" in line for line in itertools.islice(twin.stderr, 20)))

    def test_retained_status_does_not_outlive_the_bridge(self) -> None:
        self.start_broker()
        bridge = self.start("mqtt", "--broker", self.port)
        topic = f"punctual/readings/{ODD_LEVEL}"
        eventually(lambda: bool(self.messages(topic).get(topic, {}).get("quality") == "good"))
        reading = eventually(lambda: self.messages(topic))[topic]
        self.assertEqual(reading["flow"], ODD_NAME)
        self.assertTrue(25 <= reading["value"] <= 75)
        self.assertEqual(reading["valid_until_ms"] - reading["sampled_ms"], 700)
        eventually(lambda: self.states().get(ODD_NAME) == "admitted")
        self.assertEqual(self.messages("punctual/readings/+", "--retained-only"), {})
        eventually(lambda: not self.messages(f"punctual/status/{ODD_LEVEL}", "--retained-only"), 10)

        bridge.kill()
        bridge.wait()
        time.sleep(5)
        self.assertEqual(self.messages("#"), {"punctual/bridge": {"online": False}})

    def test_it_finds_a_restarted_broker_and_says_when_it_stops(self) -> None:
        broker = self.start_broker()
        bridge = self.start("mqtt", "--broker", self.port)
        eventually(lambda: self.states().get("PT-1.PV") == "admitted")
        broker.kill()
        broker.wait()
        time.sleep(2)
        self.start_broker()
        eventually(lambda: self.states().get("PT-1.PV") == "admitted")
        eventually(self.is_online)
        self.finish(bridge, interrupt=True)
        self.assertLessEqual(set(self.states().values()), {"closed"})
        self.assertEqual(self.messages("punctual/bridge"), {"punctual/bridge": {"online": False}})

    def test_tls_needs_a_broker_that_the_authority_vouches_for(self) -> None:
        trusted = self.brokers_certificate()
        self.brokers_certificate("stranger")
        self.start_broker(f"allow_anonymous true\ncertfile {trusted}\nkeyfile {trusted.with_suffix('.key')}")
        refusal = self.punctual("mqtt", "--broker", self.port, "--ca-file", "stranger.pem", status=3)
        self.assertIn("the broker at", refusal)
        refusal = self.punctual("mqtt", "--broker", f"localhost:{self.port}", "--ca-file", trusted, status=3)
        self.assertIn("for another host", refusal)
        self.start("mqtt", "--broker", self.port, "--ca-file", trusted)
        eventually(lambda: self.messages("punctual/readings/PT-1.PV", "--cafile", str(trusted)))

    def test_an_authority_that_has_left_the_file_is_trusted_no_longer(self) -> None:
        authority = self.scratch / "authority.pem"
        settings = {}
        for name in "new", "old":
            certificate = self.brokers_certificate(name)
            settings[name] = f"allow_anonymous true\ncertfile {certificate}\nkeyfile {certificate.with_suffix('.key')}"
            shutil.copy(certificate, authority)
        bridge = self.start_bridge_with_its_log("--ca-file", str(authority))
        for name in "old", "new":
            shutil.copy(self.scratch / f"{name}.pem", authority)
            broker = self.start_broker(settings[name])
            eventually(lambda: self.messages("punctual/readings/+", "--cafile", str(authority)))
            broker.kill()
            broker.wait()
        self.start_broker(settings["old"])
        time.sleep(3)
        self.assertEqual(self.messages("#", "--cafile", str(self.scratch / "old.pem")), {})
        self.assertIsNone(bridge.poll())

    def test_a_bridge_that_is_started_again_is_not_overtaken_by_its_old_connection(self) -> None:
        self.start_broker()
        old = self.start("mqtt", "--broker", self.port)
        eventually(lambda: self.messages("punctual/readings/+"))
        old.send_signal(signal.SIGSTOP)
        self.start("mqtt", "--broker", self.port)
        eventually(lambda: self.messages("punctual/readings/+"))
        listen = [*SUBSCRIBE, "-p", self.port, "-W", "2", "-t", "punctual/bridge"]
        with subprocess.Popen(listen, stdout=subprocess.PIPE, text=True) as listener:
            assert listener.stdout
            self.assertIn("true", listener.stdout.readline())
            old.kill()
            self.assertNotIn("false", listener.stdout.read())

    def brokers_certificate(self, name: str = "broker") -> Path:
        self.call("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", f"/CN={name}", "-addext",
                  "subjectAltName=IP:127.0.0.1", "-keyout", f"{name}.key", "-out", f"{name}.pem")
        return self.scratch / f"{name}.pem"

    def test_a_broker_of_tls_1_2_that_demands_a_client_certificate_is_named(self) -> None:
        trusted = self.brokers_certificate()
        # Mosquitto can't be held to TLS 1.2, and the refusal comes before any MQTT.
        self.start("s_server", "-www", "-tls1_2", "-Verify", "1", "-accept", f"127.0.0.1:{self.port}",
                   "-cert", trusted, "-key", trusted.with_suffix(".key"), program=Path("openssl"))
        refusal = self.punctual("mqtt", "--broker", self.port, "--ca-file", trusted, status=3)
        self.assertIn("client certificate", refusal)

    def test_a_broker_that_demands_a_client_certificate_is_named(self) -> None:
        trusted = self.brokers_certificate()
        self.start_broker(f"require_certificate true\ncafile {trusted}\ncertfile {trusted}\n"
                          f"keyfile {trusted.with_suffix('.key')}")
        refusal = self.punctual("mqtt", "--broker", self.port, "--ca-file", trusted, status=3)
        self.assertIn("client certificate", refusal)

    def test_a_broker_that_gives_out_no_names_and_takes_only_small_packets_is_named(self) -> None:
        self.start_broker("allow_anonymous true\nallow_zero_length_clientid false\nmax_packet_size 120")
        bridge = self.start_bridge_with_its_log()
        assert bridge.stderr
        self.assertIn("size of packets", next((line for line in bridge.stderr if "dropped" in line), ""))

    def test_known_issue_messages_that_the_broker_discards_count_as_dropped(self) -> None:
        self.start_broker("allow_anonymous true\nmessage_size_limit 60")
        bridge = self.start_bridge_with_its_log()
        eventually(self.is_online)
        self.assertEqual(self.messages("punctual/readings/+"), {})
        bridge.terminate()
        dropped = int(re.findall(r"(\d+) dropped", bridge.communicate()[1])[-1])
        expect_known_issue(dropped, right=lambda count: count > 0, at_worst=equal_to(0))

    def test_an_expired_certificate_is_named(self) -> None:
        self.call("openssl", "req", "-newkey", "ed25519", "-nodes", "-subj", "/CN=localhost", "-keyout", "broker.key",
                  "-out", "request.pem")
        self.call("openssl", "x509", "-req", "-in", "request.pem", "-key", "broker.key", "-days", "-1",
                  "-out", "old.pem")
        self.start_broker(f"certfile {self.scratch / 'old.pem'}\nkeyfile {self.scratch / 'broker.key'}")
        refusal = self.punctual("mqtt", "--broker", f"localhost:{self.port}", "--ca-file", "old.pem", status=3)
        self.assertIn("certificate has expired", refusal)

    def test_a_password_is_not_sent_in_clear_beyond_loopback(self) -> None:
        # Linux takes 0.0.0.0 to this listener, but it is not a loopback address.
        listener = self.enterContext(socket.create_server(("127.0.0.1", int(self.port))))
        with mock.patch.dict(os.environ, PUNCTUAL_MQTT_PASSWORD="sesame"):
            refusal = self.punctual("mqtt", "--broker", f"0.0.0.0:{self.port}", "--user", "plant", status=2)
        self.assertIn("--ca-file", refusal)
        listener.setblocking(False)
        self.assertRaises(BlockingIOError, listener.accept)

    def test_it_waits_for_a_broker_that_is_not_there_yet(self) -> None:
        command = [os.environ["PUNCTUAL"], "mqtt", "--broker", self.port]
        bridge = self.enterContext(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
        self.addCleanup(bridge.kill)
        assert bridge.stderr
        self.assertRegex(bridge.stderr.readline(), "waiting for the broker at .*refused")
        self.start_broker()
        eventually(lambda: self.messages("punctual/readings/PT-1.PV"))

    def test_a_stalled_broker_gets_no_backlog_of_readings(self) -> None:
        broker = self.start_broker()
        self.start("mqtt", "--broker", self.port)
        subscriber = self.start("-h", "127.0.0.1", "-p", self.port, "-t", "punctual/readings/PT-1.PV",
                                program=Path("mosquitto_sub"))
        assert subscriber.stdout
        sampled_ms = (json.loads(line)["sampled_ms"] for line in subscriber.stdout)
        next(sampled_ms)
        broker.send_signal(signal.SIGSTOP)
        stopped_ms = 1000 * time.time()
        time.sleep(4)
        resumed_ms = 1000 * time.time()
        broker.send_signal(signal.SIGCONT)
        old = itertools.takewhile(lambda time_ms: time_ms < resumed_ms, sampled_ms)
        # The next message after the stall takes a probe along, so it may go a period later, and then 300 ms more.
        self.assertEqual([time_ms for time_ms in old if stopped_ms + 500 < time_ms < resumed_ms - 500], [])

    def test_no_reading_that_a_stalled_broker_held_says_good(self) -> None:
        broker = self.start_broker()
        self.start("mqtt", "--broker", self.port)
        subscriber = self.start("-h", "127.0.0.1", "-p", self.port, "-t", "punctual/readings/+",
                                program=Path("mosquitto_sub"))
        assert subscriber.stdout
        good = (reading for reading in map(json.loads, subscriber.stdout) if reading["quality"] == "good")
        flows: set[str] = set()
        while len(flows) < 3:
            flows.add(next(good)["flow"])
        stopped_ms = 1000 * time.time()
        broker.send_signal(signal.SIGSTOP)
        time.sleep(2)
        resumed_ms = 1000 * time.time()
        broker.send_signal(signal.SIGCONT)
        held = itertools.takewhile(lambda reading: reading["sampled_ms"] < resumed_ms, good)
        into_the_stall_ms = [float(old["sampled_ms"]) - stopped_ms for old in held
                             if stopped_ms < old["sampled_ms"] < old["valid_until_ms"] < resumed_ms]
        self.assertEqual(into_the_stall_ms, [])

    def test_known_issue_readings_on_their_way_as_a_stall_begins_say_good(self) -> None:
        self.start_broker()
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        subscriber = self.start("-h", "127.0.0.1", "-p", self.port, "-t", "punctual/readings/+",
                                program=Path("mosquitto_sub"))
        self.start("mqtt", "--broker", str(listener.getsockname()[1]))
        listener.settimeout(60)
        bridge = self.enterContext(listener.accept()[0])
        broker = self.enterContext(socket.create_connection(("127.0.0.1", int(self.port))))
        stalls_ms: list[float] = []
        done = threading.Event()

        def pass_on() -> None:
            """The way to the broker stalls once, with the first good reading on it."""
            while not done.is_set():
                for source in select.select([bridge, broker], [], [], 0.1)[0]:
                    data = source.recv(65536)
                    if b'"good"' in data and not stalls_ms:
                        stalls_ms.append(1000 * time.time())
                        time.sleep(2)
                    (broker if source is bridge else bridge).sendall(data)

        thread = threading.Thread(target=pass_on)
        thread.start()
        self.addCleanup(thread.join)
        self.addCleanup(done.set)
        assert subscriber.stdout
        good = (float(each["sampled_ms"]) for each in map(json.loads, subscriber.stdout) if each["quality"] == "good")
        old = itertools.takewhile(lambda sampled_ms: sampled_ms < stalls_ms[0] + 1000, good)
        into_the_stall_ms = [sampled_ms - stalls_ms[0] for sampled_ms in old]
        expect_known_issue(into_the_stall_ms, right=equal_to([]), at_worst=lambda times: max(times) < 0)

    def test_a_revoked_bridge_goes_offline_and_says_why(self) -> None:
        self.start_broker()
        self.start("mqtt", "--broker", self.port, "--access", self.punctual("credential", "north").strip())
        eventually(lambda: self.states().get("PT-1.PV") == "admitted")
        self.punctual("credential", "north", "--revoke")
        eventually(lambda: self.messages("punctual/bridge") == {"punctual/bridge": {"online": False}}, 20)
        time.sleep(2)
        for _ in range(3):
            self.assertEqual(self.messages("punctual/bridge"), {"punctual/bridge": {"online": False}})
            status = self.messages("punctual/status/PT-1.PV")["punctual/status/PT-1.PV"]
            self.assertNotEqual(status["state"], "admitted")
            self.assertIn("revoked", status["reason"])

    def test_a_frozen_broker_does_not_keep_it_from_stopping(self) -> None:
        broker = self.start_broker()
        bridge = self.start("mqtt", "--broker", self.port)
        eventually(self.states)
        broker.send_signal(signal.SIGSTOP)
        time.sleep(12)
        self.finish(bridge, interrupt=True)

    def test_it_says_why_it_cannot_publish(self) -> None:
        self.assertIn("can't begin a topic", self.punctual("mqtt", "--broker", self.port, "--prefix", "a/#", status=2))
        passwords = self.scratch / "passwords"
        self.call("mosquitto_passwd", "-c", "-b", passwords, "plant", "sesame")
        self.start_broker(f"password_file {passwords}")
        self.assertIn("Not authorized", self.punctual("mqtt", "--broker", self.port, "--user", "plant", status=3))
        with mock.patch.dict(os.environ, PUNCTUAL_MQTT_PASSWORD="sesame"):
            self.start("mqtt", "--broker", self.port, "--user", "plant", "--prefix", "site/north")
        eventually(lambda: self.messages("site/north/readings/PT-1.PV", "-u", "plant", "-P", "sesame"))
