"""Opens a valve in proportion to a pressure: relief.py ACCESS_FOLDER SENSOR_FLOW VALVE_FLOW"""
import sys

import punctual

access, sensor, outlet = sys.argv[1:]
with punctual.connect(access, role="primary") as plant, plant.valve(outlet) as valve:
    plant.subscribe(sensor)
    valve.wait_until_ready(timeout=60)
    latest = None
    sent: list[punctual.Command] = []
    while True:
        for reading in plant.readings(plant.flow(outlet).period):
            latest = reading
        # Without a fresh and sound reading nothing is sent, and the valve's watchdog takes over.
        if latest and latest.quality in ("good", "degraded"):
            sent.append(valve.send(min(max(2 * latest.value, 0), 100)))
        while sent and sent[0].done():
            try:
                print(f"confirmed after {1000 * sent.pop(0).wait():.0f} ms", flush=True)
            except punctual.CommandError as error:
                print(error, flush=True)
