"""A copy of a plant and its scenarios, with another number of radios or more time to settle."""
import shutil
import tomllib
from pathlib import Path

from plantgen.files import Scenario, scenario_text, settings_text


def put_off(file: Path, seconds: int) -> None:
    """Moves the scored seconds, the end, and every event that does not hold from the start."""
    keys = tomllib.loads(file.read_text())
    events = keys.pop("event", [])
    keys["score"] = [time + seconds for time in keys.get("score", [0, keys["duration_s"]])]
    keys["duration_s"] += seconds
    for event in events:
        if event["at_s"]:
            event["at_s"] += seconds
        elif "for_s" in event:
            event["for_s"] += seconds
    file.write_text(scenario_text(Scenario(f"{file.stem}, put off by {seconds} s.", keys, events)))


def vary(plant: Path, folder: Path, radios: int | None = None, settle_s: int = 0) -> None:
    shutil.copytree(plant, folder, copy_function=shutil.copyfile)
    if radios:
        keys = tomllib.loads((folder / "plant.toml").read_text())
        radio = keys.pop("radio", {}) | {"gateway_radios": radios}
        (folder / "plant.toml").write_text(settings_text(keys, radio))
    if settle_s:
        for file in (folder / "scenarios").glob("*.toml"):
            put_off(file, settle_s)
