# OPC UA as a client in Python

## The problem

A DCS, a SCADA system or a historian connects by OPC UA, and the only standard way to command a valve was Modbus, without authentication. Debian 12 has no C or C++ library for it.
So the server is Python, on our module and asyncua, and only this command needs that package. The tests use node-opcua, which shares no code with it.

## Decisions

| question | answer |
|---|---|
| Whose rights does a write have? | Each writer's certificate lies in a client's folder, and the server opens a connection with that credential. So the gateways enforce the rights and write the trail, and the server has no table of users. Its own credential need only read |
| When is a value `Good`? | The code is worked out when it is asked for, from the reading's age. A busy or stalled server can't leave an old one standing |
| What if it falls behind? | One thread only takes readings, so that none is late. After 0.2 s of backlog, each flow's latest is served with the overflow bit |
| Does a write wait for the valve? | No. It answers `GoodCompletesAsynchronously`, and the node shows the value once the valve confirms. A write that waited out a stall of the server is refused |
| Where is a history query's place kept? | In its continuation point, as a serial or a time, so callers can't fill the server with them |

## What asyncua 2.1 needed

The server replaces these parts, which is why it insists on that series.

- Session tokens were counted up, and worked from any connection. They are now random, and tied to the certificate.
- A deadband swallowed changes of status, so a dead sensor stayed `Good`. It also let a value creep through unreported, and no overflow was ever flagged.
- Adding a node compared it with all its siblings. Nodes now go straight into the tables, and none is deleted, so a monitored item outlives a change of the lists.

## Speed

One node-opcua client, signed and encrypted, subscribed to all of Marrowind's sensors with a publishing interval of 100 ms, for 16 s.
**The readings were made up inside the server's process,** since the shared machine could not run even `marrowind-1000` live that day. So the cost of the links to the gateways is left out.

| sensors in alarm | readings a second, offered and received | cores | age at the client, median and worst |
|---|---|---|---|
| 0 | 2,460 | 0.15 | 0.07 s, 0.13 s |
| 100 | 4,120 | 0.20 | 0.07 s, 0.13 s |
| 500, as in `alarm.toml` | 11,700 | 0.41 | 0.08 s, 0.15 s |

Each further subscriber costs its own encoding, on the same core. Stopped for 0.7 s of each second, the server flagged overflows, and called old values stale.

## The trial

A model that had not written it used it from the manual, with open reads. An anonymous write moved nothing. A frozen sensor was stale after 0.3 s and bad after 0.8 s, and history was uncertain while the gateways were frozen.
It saw no admitted flow and tried no signed write, which [a later trial](control-room-trial.md) did. That also has figures from a live alarm.

## What it does not do

- It starts with no values, where Modbus fetches the last ones. A valve shows only the commands that went through this server.
- There are no users' logins, alarms, events or aggregates, and it has not met a commercial client or the OPC Foundation's tests.
