# Benchmarks

What the parts cost in time and memory. [Figures](figures.md) has what the routers carry. All are from a virtual machine with 32 AMD EPYC cores, and times vary twofold
between such machines. A figure whose method names 0.1.0 was measured on that release or just before it, without the backbone. None was measured on the planned mesh.

## The simulator

```sh
/usr/bin/time punctual sim plants/marrowind plants/marrowind/scenarios/alarm.toml
```

**Marrowind's 200 s alarm takes 232 s and 187 MiB on one core, so the aim of twice real time is missed.** Beside it, 0.1.0 took 81 s and 124 MiB.
Method: one run each at commit b27bf00, with every core of the machine busy.

Ten times the site takes 21 times the time, where the aim is 13, and 10.5 times the memory. It does ten times the work, but its nodes are further from the processor's cache.
Method: 0.1.0, `tools/make_plant.py site big --scale 10`, and its `alarm`.

| part alone | command | Marrowind | ten times its size |
|---|---|---|---|
| the air, for each frame | `build/bin/air_load PLANT 17 SECONDS` | 1.6 µs, in 10 MB | 3.7 µs, in 71 MB |
| the record, to take and judge a row | `build/bin/recorder_load PLANT SCENARIO` | 120 ns, in 20 MB | |
| reading the files, with ten scenarios | `punctual check` | 0.04 s, 7 MB | 0.29 s, 33 MB |
| the page, to start and to show another moment | `punctual view RECORD`, in headless Chromium | 1.3 s, 80 ms | 18 s, 0.3 s, in 490 MB |

Method: 0.1.0, on a busy machine.

## Planning

| command | processor time |
|---|---|
| `punctual plan plants/marrowind plants/marrowind/scenarios/alarm.toml --any-one-loss` | 69 minutes, nearly all of it in runs that go side by side |
| `--fix`, for the `alarm` of a `works` site with 2 radios | 57 minutes, with a few runs at a time |

Method: one run each with `--jobs 2`, on a busy machine. The first is of commit e718426, when the simulator was quicker than in the figure above. The second is of layout 2.

## A live plant

| plant, scenario | live share | simulated | host delay p99, ms |
|---|---|---|---|
| Marrowind, `alarm` | 0.993 | 0.995 | 0.90 |
| marrowind-1000, `alarm` | 0.995 | 0.996 | 1.34 |
| pilot, `alarm` | 1.000 | 1.000 | 0.34 |
| pilot, `crash-in-alarm` | 0.976 | 0.987 | 0.34 |
| pilot, `faults` | 0.891 | 0.892 | 0.32 |

The audit passed on each. A thousand processes are ready in under a second, and a device's takes 0.4 MB and 0.1% of a core.
Method: 0.1.0, one run each of `tools/live_figures.py SCENARIO...`.

With the backbone, at commit 1874d22, one run of marrowind-1000's `crash-in-alarm` had a live share of 0.965 and a host delay p99 of 0.26 ms, and passed the audit.

## Gateways

| gateways | readings/s | p50, ms | p99, steady | p99, one killed | p99, refilling it | busiest gateway, cores | controller, cores |
|---|---|---|---|---|---|---|---|
| 3 | 62,500 | 1.2 | 2.5 | 2.7 | 2.1 | 0.89 | 0.23 |
| 6 | 125,000 | 1.5 | 3.3 | 3.8 | 3.7 | 0.85 | 0.38 |
| 12 | 125,000 | 1.9 | 14 | 33 | 8.2 | 0.58 | 0.39 |

The aims are a p99 under 5 ms, and under 10 ms with one killed. **Twelve gateways missed them in one run of three, and at 250,000 readings/s the controller missed deadlines in five
of six.** No reading that was handed over ended on fewer than two disks. After ten minutes of Marrowind's alarm, an empty disk is refilled in 1.1 s, and the history of
a flow takes 0.13 s for 2,440 rows and 2.1 s for 767,000.

Method: 0.1.0, the worst of three to five runs of `build/bin/gateway_load GATEWAYS READINGS_PER_S [SECONDS]` on an idle machine, with one disk for all that syncs in 0.6 ms. Each gateway is a process with
TLS and SQLite but no radio. The busiest is killed, and is back with an empty disk 4 s later. Delays are from when a reading is due at its gateway until it is handed over.

## A whole complex

| gateways | clients | a client's longest wait as it connects, ms | during admission | readings missed in the worst second | commands failed in it |
|---|---|---|---|---|---|
| 30 | 2 | 62 | 7 | 1 of 12,250 | 5 of 3,610 |
| 60 | 11 | 185 | 34 | 17 of 24,430 | 1,436 of 7,205 |

**The aim of no wait over 20 ms is missed.** The worst second is taken from the fourth on, when every valve has been heard.

Method: one run each of `build/bin/complex_load --areas 5 --rooms 1 --historian 0 --seconds 12` and of `build/bin/complex_load --seconds 12`, on a busy machine. It runs real gateways and controllers in virtual time, each on a
core of its own, and charges each call what it really takes. The mesh is a model, and there is no TLS or SQLite. Thirty real gateways that share two cores miss 6 to 46% of the readings during admission ([journal](checkpoints-once.md)).

## Restarts and changes

| each gateway in turn is away for | loops held: pilot, of 3 | marrowind-1000, of 16 | Marrowind, of 40 |
|---|---|---|---|
| 200 ms | 3 | 16 | 39 |
| 400 ms | 3 | 15 | 26 |
| 1 s | 1 | 2 | 0 |

Live, a gateway of marrowind-1000 is away for 5 to 19 ms in `punctual restart`, and for 22 to 33 ms after SIGTERM. The second grows with the store, to 150 ms at 16 GiB.
Method: 0.1.0, the worst of three seeds of `build/bin/gateway_restarts PLANT SEED planned GAP_MS`.

On Marrowind, `apply` takes 0.5 s to revoke a sensor, and 6 s to add one and see it admitted. Over 18 changes to marrowind-1000, 51 other flows were marked, against 61 in as long without a change.
Method: 0.1.0, `tools/live_changes.py plants/marrowind-1000 add replace revoke loosen`.

## Bridges

| flows | Modbus: reading every register | at 4 scans a second | MQTT: readings + status a second | from sample to subscriber | bridge |
|---|---|---|---|---|---|
| 69 | 0.5 ms | 1% of a core | 88 + 35 | 6 ms | 2% of a core |
| 2,580 | 18 ms | 10% | 2,450 + 1,290 | 70 ms | 20% |
| 25,800, most of them silent | 71 ms | 17% | 88 + 12,900 | 10 ms | 15% |

Method: 0.1.0, medians from `tools/time_bridges.py` beside a quiet plant.

## Measured links and noise

| trace | plant | promised share |
|---|---|---|
| [Grenoble's links](../docs/radio.md) | made from it | 0.79 to 1.00 in `quiet` and 0.87 to 0.99 in `alarm`, for every router. The low runs refuse the flows that hang on one link, which delivers 29 to 42% |
| [heavy Wi-Fi noise](../docs/radio.md), 57% of it over -90 dBm | the pilot, whose links are laid out for -98 dBm | 0.53 to 0.64 in `quiet` |

No run broke a promise. Method: 0.1.0, `punctual sim` with seeds 1 to 5.
