# Checking the promises from outside

`tools/check_promises.py` starts a live plant part by part, as [operations.md](../docs/operations.md#deploying-across-machines) says, and fails its nodes during an alarm.
Its sensors, valves, two controllers and historians (`tests/outside`) use only the client library, and the bridges' clients are libmodbus and `mosquitto_sub`.
Each writes down what it sent and got, and that record is then held against every rule below.

```
make build test-packages && cmake --build build --target outside_client
tools/check_promises.py plants/pilot out/7 --seed 7 --set radio.gateway_radios=2     # drawn faults: 3.5 minutes, 2 cores
tools/check_promises.py plants/pilot out/fixed                                       # the fixed schedule; --short takes a minute
tools/check_promises.py plants/pilot out/7 --judge                                   # judges a record again
```

The exit status is 0 if every promise was kept, 1 if one was broken, and 2 if the check could not be made. Any plant with three gateways, three valves, six sensors,
positions and a `scenarios/alarm.toml` will do. `plants/marrowind-1000` needs about 10 cores. Keep the shell that started it open: if that ends while a device is paused,
the device is hung up on, and counts as `crashed`.

No rule allows for a slow machine. The verdict says how often a process that only sleeps woke late, and when, which tells a starved host from a fault of the plant.

`ctest --test-dir build -L outside` runs the short schedule. It then doctors that record, and a kept one of drawn faults, in some 60 ways, each of which must be caught.

## Faults drawn from a seed

Each row goes on by itself from 20 s to about 110 s, so the rows overlap. Then 71 s have no fault, so that marked flows can return; `--short` leaves those out.

| who | faults |
|---|---|
| gateways, in every run | all are killed at once. A reader is revoked at one, while another is off. One's disk refuses writes, its log's too |
| and four of these | one is paused, stopped, killed, restarted or cut off. It returns with an empty, an old or a damaged disk, from a backup of its whole folder, or as provisioned |
| the controller in charge, each once | is killed; is paused while a valve restarts; loses its valves to `take_over`; hears no gateway; hears only those that the other does not; is split off together with some gateways |
| `apply`, three of these | a sensor is removed and brought back; a new one is added; a sensor or valve is replaced; a deadline is doubled and then put back; an impossible one is asked for |
| the Modbus server, the MQTT bridge and the broker | each is killed once and paused once |
| any three devices at a time, relays too | are killed, paused or cut off |
| `backup` | runs once, after the last `apply`. At the end it is restored as a drill, and the stores that this gives are listed |

A partition stops a `socat` on each link that it cuts. A device that is removed or replaced goes on sending with its old key. With a seed that 3 divides, one valve is commanded through Modbus.
With `--full-disk`, a gateway's disk is filled in place of refusing writes, and the gateway restarts on it. That mounts a small file system, so run the check under `unshare -rm`.

The fixed schedule (`tools/check/plan.py`) has no partition, `apply` or bridge. It has what a draw seldom does: a sensor that restarts five times in 10 s, a controller that restarts
after three disks were lost, and an empty disk that is asked about readings whose only copy is out of reach.

In both, the disks are copied while all gateways are down, before any repair. So an acknowledgement that came before its second
sync, or a lost disk whose copies were not made again in 10 s, shows as a reading on fewer than two. Two historians ask for flows' pasts throughout, and one of them can't reach the last gateway.
With a seed, a third has a credential for `--only` two flows, which ends between 50 and 100 s.

## The promises, and their rules

A run in which a main rule was never put to the test fails as `untried`, and one in which a process ends by itself as `crashed`.

| [promises.md](../docs/promises.md) | rule, by `tools/audit.py`'s own functions where it has them |
|---|---|
| The stated probability holds, across a controller's restart and a takeover too | `window`, `overpromised`, `relapsing` |
| Delivery is clean, and a receipt means that the valve had the command in time | `late`, `duplicate`, `altered`, `reordered`, `false_receipt` |
| That is so by the client's own clock too, and no reading was sampled before its `sent_after` | `backdated`, `too_young` |
| No flow misses silently. A lost device, or lost gateways, are marked within 2 s. No flow is pending after 60 s | `silent`, `unnoticed`, `undecided` |
| Marks follow the states, last 2 s and have a reason | `bad_state`, `flicker`, `no_reason` |
| 2 s after an outage's mark, it names the silent device, or the gateways that went with it | `wrong_cause` |
| A closed flow is handed nothing that was sent after its closing | `while_closed` |
| 60 s after the faults a flow carries messages. If they are on time it is admitted, or has missed enough to wait for its budget | `stuck`, `not_returned`, `false_budget` |
| What a controller or a bridge's client got is on two disks, at the power cut and at the end | `unreplicated` |

| [library.md](../docs/library.md) and [gateways.md](../docs/gateways.md) | rule |
|---|---|
| A command has one result: `confirmed` by D + 1 s, any other by 250 ms after that. One that was `not_sent` never arrives | `one_result`, `not_sent_arrived` |
| A valve gets a controller's commands in order, and none of an earlier controller's after a later one's | `unfenced` |
| The other controller has a valve within 1 s, and keeps it when the first returns. Between faults, exactly one has it | `slow_takeover`, `taken_back`, `one_in_charge` |
| A watchdog fires within 250 ms of its time, by default 3 periods + D + 1 s after a command, and never sooner | `watchdog`, `false_watchdog` |
| After a minute without a change, a sensor's application takes its flow for admitted exactly if a controller does | `wrong_grant` |
| While one gateway is away, a controller is never without readings for 0.5 s | `stalled` |
| History has all that was acknowledged: at the end always, and during faults unless it says that it may not | `history_lost`, `history_not_whole` |
| It doubts itself only with two gateways away or catching up, or about a time that two lost disks held or that a full disk has dropped. It doubts commands also within 3 s of the end of a controller with which two gateways crashed, or one fell silent. If that controller lives to come back, the doubt must end within 10 s, so a run with a split shows [a known issue](../docs/known-issues.md) | `needless_doubt` |
| It invents nothing, gives rows once and in order, keeps to a span, and has each sample time right | `history_wrong`, `history_span`, `history_time` |
| It has each command with its issuer and outcome, and each change of status with its reason, but for a killed controller's last 350 ms of commands and 250 ms of changes | `history_command`, `history_status` |
| It says that a controller fell silent only if none kept that flow admitted through those seconds. An `admitted` that nobody was told of lies just behind a mark, when a controller had the flow admitted | `history_wrong` |

| [operations.md](../docs/operations.md), [security.md](../docs/security.md) and [integration.md](../docs/integration.md) | rule |
|---|---|
| `apply` puts a change in force, and turns an impossible deadline down. A longer deadline holds only while it is in force | `not_applied`, `late` |
| A revocation brings a new hop key by the end of the run | `not_applied` |
| Each controller hears of a change within 3 s of reaching the gateways, which still have it at the end | `not_told` |
| A device is not heard with a key that was taken away, and is with its new one | `old_key`, `not_joined` |
| From 2 s after one gateway is told, a revoked reader gets no row, except from a gateway that has just been away | `revoked` |
| A limited reader is shown only its flows, and gets no row from 250 ms after its credential's end | `beyond_rights`, `expired` |
| A backup exits with 1 exactly if it lacks a store. If it lacks at most one, its restore has all that was acknowledged before it began | `backup_status`, `backup_short` |
| Registers hold values that were sent, never go back, and are no older than their age and quality say | `modbus_wrong`, `modbus_age` |
| A write reaches its valve once at most, in order and within D, and never if it was refused. The registers show only one that did | `modbus_write`, and the rules for commands |
| MQTT gives readings that were sent, once and in order, and none is valid for longer than period + D. A stalled broker gets no backlog | `mqtt_wrong`, `mqtt_age`, `mqtt_backlog` |
| Neither bridge calls a flow good or admitted 2 s into an outage. Subscribers hear of a bridge's death. Both carry readings again at the end | `bridge_unnoticed`, `mqtt_will`, `bridge_stuck` |

## Results

At 0.4.0, eight new seeds kept every promise ([journal](check-at-0.4.0.md)). Give a run three cores if the host is busy.
Earlier runs are in the journal too, for [the planned mesh](check-planned-mesh-again.md) and [the unplanned one](check-after-last-fixes.md).

`slow_takeover` has no exception for a controller that fails within 0.4 s of a valve's gateway, although [the fault model](../docs/promises.md#the-fault-model) has one. Seed 62010 draws that.

A slow flow that misses a few readings after the faults can still fail `not_returned`, since [a return can be slow](../docs/known-issues.md#late-or-wrong-states).

## What it does not check

- **A controller that is dead or paused** is taken to promise nothing meanwhile, as [promises.md](../docs/promises.md#limits) says. Nor can a program help being paused between its check of a deadline and its callback.
- **A disk at the instant of each hand-over,** torn writes, and the loss of both disks of a pair. A kill drops no unsynced write. The [swarm](../docs/developing.md) checks these.
- **`window`** sees a full 2,000 messages only in the alarm's flows.
- **The return of a flow that misses more than half of its 1 - q** in the last 30 s, or that was not admitted before the first fault. Whether it has a path can't be told from outside.
- **A mark's cause in its first 2 s,** or that of a flow that was marked before the outage.
- **Marks that history invents,** and a sensor that wrongly holds `admitted`, in runs with Modbus writes. The server is then a controller whose marks no client sees.
- **Needless doubt about a span, once clocks have stepped** and two gateways have been off together.
- **The figures:** the promised share, the stated bound, how soon a dead gateway's flows return, and that `apply` and `restart` cost no loop. See [figures.md](figures.md) and [benchmarks.md](benchmarks.md#restarts-and-changes).
- A sensor over its rate, priorities in an overload, a path that gets worse without breaking, forged frames, retention, repair of old rows, retained MQTT status,
  and a commander's rights. They have [tests](../docs/developing.md) of their own, without these faults.

## With gateways on other machines

The air, the devices and every client stay on one machine, since a record needs one clock. Provision the plant with the machines' addresses, and copy `state` to each. Then run one command on each machine,
with the same seed and a Unix time `T` a little ahead. Their clocks must agree to 0.1 s, and a state serves for one run.

```
punctual provision PLANT --addresses FILE --state state --set radio.gateway_radios=2
tools/check_promises.py PLANT out --seed 7 --gateways-elsewhere state --start-at T --gateway GW-1                  # on each gateway's
tools/check_promises.py PLANT out --seed 7 --gateways-elsewhere state --start-at T --set radio.gateway_radios=2    # on the other
```

Each plays its own share of the faults, and the gateways stay for 90 s after the end. Copy every `out` into one, and judge it with `--judge --clock-tolerance-ms 100`.

To play faults of your own, such as real power loss, start the gateways yourself and leave out `--seed`. Then add these to the record.

| file | holds |
|---|---|
| `elsewhere.json` | your faults, as a list of a scenario's events, in seconds from `zero_unix_s` in `run.json`: `[{"type": "power_off", "at_s": 39.6, "for_s": 7.2, "devices": ["GW-2"]}]`. A `clock_step` needs no times |
| `disks/SECONDS/GATEWAY.csv` | what `punctual stored` prints for each gateway's disk as it was at that time, when none ran. At least the end is needed |

## A scenario with gateways elsewhere

A record needs one true clock, so the air, the devices and the controller stay on one machine. Start the gateways as
for a deployment, then:

```
punctual run PLANT SCENARIO --state state --addresses FILE --without gateways --record out
punctual stored GW-1 > GW-1.csv            # on each gateway's machine; copy over the empty files in out/stored/
punctual report PLANT SCENARIO out
```

`run` can't play a fault on another machine's gateway. It prints each when it is due, for you to play; `--start-at` lets a
script know the times beforehand.
