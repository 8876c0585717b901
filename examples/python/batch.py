"""Meters 10 kg through the skid of examples/instrument, and shuts its valve: batch.py ACCESS_FOLDER"""
import sys

import punctual

with punctual.connect(sys.argv[1], role="primary") as plant, plant.valve("XV.OUT") as valve:
    plant.subscribe("FT.PV")
    valve.wait_until_ready(timeout=60)
    total = 0.0
    while total < 10:
        valve.send(True)
        for reading in plant.readings(plant.flow("XV.OUT").period):
            if not reading.fault:
                total = reading.values["total"]
                print(reading.values)
    valve.send(False).wait()
