"""Holds a modelled vessel at 6 bar by its inlet valve, with a PI controller: pressure_loop.py STATE_FOLDER

    punctual init plant
    punctual run plant --state state --without PT-101 PV-101
"""
import sys
import threading
import time
from pathlib import Path

import punctual

SETPOINT = 6.0
GAIN = 10.0
RESET_S = 2.0
VESSEL_LAG_S = 2.0
state = Path(sys.argv[1])


def vessel() -> None:
    """Its pressure settles at a tenth of a bar for each percent that the valve is open."""
    with (punctual.Device(state / "devices/PT-101.device") as sensor,
          punctual.Device(state / "devices/PV-101.device") as inlet):
        period = sensor.flows[0].period
        pressure = 0.0
        while True:
            opening = inlet.output("PV-101.OUT").value or 0
            pressure += (opening / 10 - pressure) * period / VESSEL_LAG_S
            sensor.send("PT-101.PV", pressure)
            time.sleep(period)


threading.Thread(target=vessel, daemon=True).start()
with punctual.connect(state / "clients/operator", role="primary") as plant, plant.valve("PV-101.OUT") as valve:
    plant.subscribe("PT-101.PV")
    valve.wait_until_ready(timeout=60)
    step_s = plant.flow("PT-101.PV").period
    reset = 0.0
    for reading in plant.readings():
        # A failed transmitter's number means nothing. Without commands, the valve's watchdog takes over.
        if reading.quality not in ("good", "degraded"):
            print(f"the reading is of no use: {reading.fault or reading.quality}", flush=True)
            continue
        error = SETPOINT - reading.value
        reset = min(max(reset + GAIN * error * step_s / RESET_S, 0), 100)
        valve.send(min(max(GAIN * error + reset, 0), 100))
        print(f"{reading.value:.2f} bar", flush=True)
