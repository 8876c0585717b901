"""A controller as a user would write it: controller.py ACCESS ROLE ZERO_S VALVE...

It raises each valve's position by 1 in each period, from where the last controller left it. Each command also says when
this controller took charge. SIGUSR1 takes the valves over, and SIGTERM is a planned stop.
"""
import signal
import sys
import threading
import time
from contextlib import suppress

import punctual


def take_over(valve: punctual.Valve) -> None:
    with suppress(TimeoutError):
        valve.wait_until_ready(5, take_over=True)


def control(plant: punctual.Plant, names: list[str], zero: float) -> None:
    valves = {name: plant.valve(name) for name in names}
    positions = dict.fromkeys(names, 0.0)
    in_charge_since: dict[str, int] = {}

    def take_all_over(*_: object) -> None:
        for valve in valves.values():
            threading.Thread(target=take_over, args=[valve], daemon=True).start()

    signal.signal(signal.SIGUSR1, take_all_over)
    print("ready", flush=True)
    period = plant.flow(names[0]).period
    first_beat = time.monotonic()
    while True:
        for event in plant.events(period - (time.monotonic() - first_beat) % period):
            if not isinstance(event, punctual.ChargeChange):
                continue
            now_ms = round(1000 * (time.clock_gettime(time.CLOCK_BOOTTIME) - zero))
            print(now_ms, event, flush=True)
            in_charge_since.pop(event.flow, None)
            if event.in_charge:
                in_charge_since[event.flow] = now_ms
                positions[event.flow] = event.last_confirmed.value if event.last_confirmed else 0
        for name, since in in_charge_since.items():
            positions[name] += 1
            valves[name].send(positions[name], since)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    with punctual.connect(sys.argv[1], role="primary" if sys.argv[2] == "primary" else "standby", timeout=60) as link:
        control(link, sys.argv[4:], float(sys.argv[3]))
