"""Meters 10 kg through the skid of examples/instrument, and shuts its valve: batch.py ACCESS_FOLDER"""
import sys
import time

import punctual

# The meter reports a fault until the pipe has filled, so the valve has to be open for a moment without its word.
FILLING_S = 2.0
COUNTING_S = 1.0

with punctual.connect(sys.argv[1], role="primary") as plant, plant.valve("XV.OUT") as valve:
    plant.subscribe("FT.PV")
    valve.wait_until_ready(timeout=60)
    if next(plant.readings(30), None) is None:
        sys.exit("the meter is silent, so the valve stays shut")
    total = 0.0
    # A meter that is faulty, stuck or silent counts nothing, and commands would keep the watchdog from firing.
    give_up = time.monotonic() + FILLING_S
    while total < 10 and time.monotonic() < give_up:
        valve.send(True)
        for reading in plant.readings(plant.flow("XV.OUT").period):
            if reading.quality in ("good", "degraded") and reading.values["total"] > total:
                total, give_up = reading.values["total"], time.monotonic() + COUNTING_S
                print(reading.values)
    valve.send(False).wait()
    if total < 10:
        sys.exit(f"the meter stopped counting at {total:g} kg, so the valve is shut")
