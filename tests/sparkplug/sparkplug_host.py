"""A Sparkplug host application, made of mosquitto's clients and codec.js. It notes each rule that the node breaks."""
import json
import os
import subprocess
import threading
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from live_plant import eventually

PACKAGES = Path(os.environ["PUNCTUAL_BUILD"]) / "sparkplug/node_modules"
CODEC = ["env", f"NODE_PATH={PACKAGES}", "node", str(Path(__file__).with_name("codec.js"))]
NODE = "Site/Unit-1"
NAME = "scada"
STATE = f"spBv1.0/STATE/{NAME}"
COMMANDS = "spBv1.0/Site/NCMD/Unit-1"


@dataclass
class Point:
    value: Any
    time_ms: int
    is_historical: bool
    properties: dict[str, Any]


class Host:
    """What it has heard stays from one session to the next."""

    def __init__(self, port: int) -> None:
        self.broker = ["-h", "127.0.0.1", "-p", str(port)]
        self.points: dict[str, list[Point]] = defaultdict(list)
        self.births: list[int] = []
        self.deaths: list[int] = []
        self.declared: dict[str, dict[str, Any]] = {}
        self.faults: list[str] = []
        self.names: dict[int, str] = {}
        self.next_sequence: int | None = None
        self.listener: subprocess.Popen[bytes] | None = None

    def connect(self) -> None:
        self.since = int(1000 * time.time())
        self.has_birth = False
        self.is_listening = False
        self.publish("ready", b"1", "-r")
        will = ["--will-topic", STATE, "--will-payload", self.state(False, self.since), "--will-retain"]
        topics = ["-t", "spBv1.0/Site/#", "-T", COMMANDS, "-t", "ready"]
        self.listener = subprocess.Popen(["mosquitto_sub", *self.broker, *will, *topics, "-F", "%t %x"],
                                         stdout=subprocess.PIPE)
        self.reader = threading.Thread(target=self.read, args=[self.listener])
        self.reader.start()
        eventually(lambda: self.is_listening)
        self.publish(STATE, self.state(True, self.since).encode(), "-r")

    def die(self) -> None:
        if self.listener:
            self.listener.kill()
            self.reader.join()

    @staticmethod
    def state(online: bool, timestamp: int) -> str:
        return json.dumps({"online": online, "timestamp": timestamp})

    def publish(self, topic: str, payload: bytes, *options: str) -> None:
        subprocess.run(["mosquitto_pub", *self.broker, "-q", "1", "-t", topic, "-s", *options], input=payload,
                       check=True)

    @staticmethod
    def encoded(*metrics: dict[str, Any], age_s: float = 0) -> bytes:
        payload = {"timestamp": int(1000 * (time.time() - age_s)), "metrics": metrics}
        return subprocess.run([*CODEC, json.dumps(payload)], stdout=subprocess.PIPE, check=True).stdout

    def command(self, *metrics: dict[str, Any], age_s: float = 0) -> None:
        self.publish(COMMANDS, self.encoded(*metrics, age_s=age_s))

    def present(self, name: str) -> Point | None:
        return next((point for point in reversed(self.points[name]) if not point.is_historical), None)

    def shows(self, name: str, condition: str) -> Point | None:
        point = self.present(name)
        return point if point and point.properties["condition"] == condition else None

    def rows(self, name: str) -> list[Point]:
        return [point for point in self.points[name] if point.properties["serial"] is not None]

    def read(self, listener: subprocess.Popen[bytes]) -> None:
        with listener, subprocess.Popen(CODEC, stdin=listener.stdout, stdout=subprocess.PIPE) as codec:
            assert codec.stdout
            for line in codec.stdout:
                message = json.loads(line)
                if message["topic"] == "ready":
                    self.is_listening = True
                else:
                    self.take(message["topic"].split("/")[2], message)

    def require(self, holds: object, rule: str) -> None:
        if not holds:
            self.faults.append(rule)

    def take(self, kind: str, message: dict[str, Any]) -> None:
        metrics = message["metrics"]
        if kind == "NDEATH":
            self.require("seq" not in message and [each["name"] for each in metrics] == ["bdSeq"], "a bare death")
            if self.births and metrics[0]["value"] == self.births[-1]:
                self.next_sequence = None
            return self.deaths.append(metrics[0]["value"])
        if kind == "NBIRTH":
            self.has_birth = True
            self.next_sequence = 0
            self.declared = {each["name"]: each for each in metrics}
            self.names = {each["alias"]: each["name"] for each in metrics if "alias" in each}
            self.require(len(self.names) + 2 == len(self.declared) == len(metrics), "unique names and aliases")
            rebirth = self.declared["Node Control/Rebirth"]
            self.require(rebirth["value"] is False and "alias" not in rebirth, "a rebirth metric")
        elif self.births and not self.has_birth:
            # The node has yet to hear that the host's last session is over.
            return
        else:
            self.require(kind == "NDATA" and not any("name" in each for each in metrics), "data by alias alone")
        self.require(message["seq"] == self.next_sequence, "a birth, and then each sequence number")
        self.next_sequence = (message["seq"] + 1) % 256
        times = [each["timestamp"] for each in metrics if not each.get("isHistorical")]
        self.require(times == sorted(times), "present values in order of time")
        for metric in metrics:
            if name := self.names.get(metric.get("alias")):
                self.require(metric["type"] == self.declared[name]["type"], "the type of the birth")
                properties = {key: each["value"] for key, each in metric.get("properties", {}).items()}
                self.points[name].append(
                    Point(metric["value"], metric["timestamp"], metric.get("isHistorical", False), properties))
            else:
                self.require(kind == "NBIRTH", "only metrics that were born")
        if kind == "NBIRTH":
            self.births.append(self.declared["bdSeq"]["value"])
