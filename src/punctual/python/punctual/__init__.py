"""Readings, valve commands and history of a running Punctual plant.

    with punctual.connect("state/clients/operator") as plant:
        plant.subscribe("PT-101.PV")
        for reading in plant.readings():
            print(reading.time, reading.value, reading.quality)

Durations are in seconds, and times are datetimes with a time zone.
"""
from ._native import Reading, __version__
from .complex import ComplexClient, connect_complex
from .device import Device
from .plant import Event, IncompleteHistory, Plant, Role, connect
from .records import (ChargeChange, ConfirmedCommand, FailSafe, Flow, FlowState, FlowStatus, GatewayStatus, Outcome,
                      Output, PlantChange, Quality, StoredCommand, StoredStatus, StoredValue, Variable)
from .valve import Command, CommandError, NotSent, Unconfirmed, Valve

__all__ = [
    "ChargeChange", "Command", "CommandError", "ComplexClient", "ConfirmedCommand", "Device", "Event", "FailSafe",
    "Flow", "FlowState", "FlowStatus", "GatewayStatus", "IncompleteHistory", "NotSent", "Outcome", "Output", "Plant",
    "PlantChange", "Quality", "Reading", "Role", "StoredCommand", "StoredStatus", "StoredValue", "Unconfirmed", "Valve",
    "Variable", "__version__", "connect", "connect_complex",
]
