"""The MQTT bridge with TLS, while its broker is away."""
import os
import select
import shutil
import socket
import ssl
import subprocess
import time
from pathlib import Path

from live_broker import SUBSCRIBE
from live_plant import ServingTest, eventually


def processor_seconds(process: subprocess.Popen[str]) -> float:
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(") ")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class MqttReturn(ServingTest):
    def setUp(self) -> None:
        super().setUp()
        self.port = self.free_port()
        self.call("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=broker", "-addext",
                  "subjectAltName=IP:127.0.0.1,DNS:localhost", "-keyout", "broker.key", "-out", "broker.pem")
        self.trusted = self.scratch / "broker.pem"
        self.run_plant()

    def start_broker(self) -> subprocess.Popen[str]:
        file = self.scratch / "mosquitto.conf"
        file.write_text(f"listener {self.port} 127.0.0.1\nuser root\nallow_anonymous true\n"
                        f"certfile {self.trusted}\nkeyfile {self.trusted.with_suffix('.key')}\n")
        return self.start("-c", file, program=Path(shutil.which("mosquitto") or "/usr/sbin/mosquitto"))

    def published(self) -> bytes:
        command = [*SUBSCRIBE, "-p", str(self.port), "--cafile", str(self.trusted),
                   "-t", "punctual/readings/#", "-C", "1", "-W", "1"]
        return subprocess.run(command, capture_output=True).stdout

    def test_it_waits_behind_a_forwarder_and_rests_while_the_broker_is_away(self) -> None:
        self.assertIn("no certificate", self.punctual("mqtt", "--ca-file", "broker.key", status=3))
        with socket.create_server(("127.0.0.1", self.port)) as forwarder:
            forwarder.settimeout(30)
            bridge = self.start("mqtt", "--broker", str(self.port), "--ca-file", self.trusted)
            for _ in range(2):
                with forwarder.accept()[0] as connection:
                    connection.recv(65536)
        broker = self.start_broker()
        eventually(self.published)
        broker.kill()
        broker.wait()
        before = processor_seconds(bridge)
        time.sleep(3)
        self.assertLess(processor_seconds(bridge) - before, 1)
        self.start_broker()
        eventually(self.published)

    def silence(self, host: str) -> None:
        """That address answers no connection, as if its machine were off, while its listener's queue is full."""
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        self.enterContext(socket.create_server((host, self.port), family=family, backlog=0))
        self.enterContext(socket.create_connection((host, self.port)))

    def start_bridge_by_name(self) -> None:
        """The broker listens at the second of its name's two addresses."""
        if subprocess.run(["unshare", "-rm", "true"]).returncode != 0:
            self.skipTest("this user can't have mounts of its own")
        (self.scratch / "hosts").write_text("::1 localhost\n127.0.0.1 localhost\n")
        self.start("-rm", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', self.scratch / "hosts",
                   os.environ["PUNCTUAL"], "mqtt", "--broker", f"localhost:{self.port}", "--ca-file", self.trusted,
                   program=Path("unshare"))

    def find_restarted_broker_by_name(self) -> None:
        self.start_bridge_by_name()
        for _ in range(2):
            broker = self.start_broker()
            eventually(self.published)
            broker.kill()
            broker.wait()

    def test_it_finds_a_restarted_broker_at_the_second_address_of_its_name(self) -> None:
        self.find_restarted_broker_by_name()

    def test_a_silent_first_address_does_not_hide_the_second(self) -> None:
        self.silence("::1")
        self.find_restarted_broker_by_name()

    def test_a_first_address_that_accepts_and_says_nothing_does_not_hide_the_second(self) -> None:
        mute = self.enterContext(socket.create_server(("::1", self.port), family=socket.AF_INET6))
        mute.settimeout(30)
        self.start_broker()
        self.start_bridge_by_name()
        self.enterContext(mute.accept()[0])
        # The bridge gives up a connection that has had no answer for 5 s, and should then try the other address.
        outcome = eventually(lambda: "published" if self.published() else
                             "tried the first again" if select.select([mute], [], [], 0)[0] else None)
        self.assertEqual(outcome, "published")

    def test_it_asks_for_the_broker_by_name_though_it_connects_by_address(self) -> None:
        listener = self.enterContext(socket.create_server(("127.0.0.1", self.port)))
        listener.settimeout(30)
        asked: list[str | None] = []
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(self.trusted, self.trusted.with_suffix(".key"))
        context.sni_callback = lambda _socket, name, _context: asked.append(name)
        self.start_bridge_by_name()
        self.enterContext(context.wrap_socket(listener.accept()[0], server_side=True))
        self.assertEqual(asked, ["localhost"])

    def test_it_soon_says_that_a_host_is_silent(self) -> None:
        self.silence("127.0.0.1")
        log = self.scratch / "log"
        with log.open("w") as file:
            command = [os.environ["PUNCTUAL"], "mqtt", "--broker", str(self.port)]
            self.addCleanup(self.enterContext(subprocess.Popen(command, stderr=file)).kill)
        eventually(lambda: "timed out" in log.read_text())
