# Naming what lies behind a mark

## Problem

The rules that mark a flow see symptoms: silence, misses, a router's verdict. Reasons were written from the symptom, so
they sent an engineer to the wrong place. At 904b622, with seed 1:

| run | marks and restatements | that name the fault |
|---|---|---|
| Marrowind's `crash-in-alarm`, from the crash on | 823 | 151 |
| 1,000 devices in an alarm, every disk at 25 ms | 894 | none: 767 said to look for interference |

A gateway's loss was known only through such marks, so its alarm on the page went when the flows had moved.

## Where the fault is worked out

| option | outcome |
|---|---|
| New rules in the status core, one for each fault | Not built. They would decide promises, and the core had just been made small. |
| On the page, by grouping marks near in time | This was there for relays. It leaves history, `watch` and the library wrong. |
| A step after the rules, which may only rename the cause and write the reason | Chosen. It can be wrong without breaking a promise. |

With that step and the new status core, 1,548 of 1,905 name the gateway in the crash. Most of the rest come after it is
back. With slow disks, 949 of 986 blame the disks, and 12 say to look for interference.

## Wrong guesses

- **A gateway's state would do for blame.** It takes a second to be sure of, and fast flows are marked 0.3 s after the
  crash. So outages count from the first missed pulses, and are forgotten if the gateway was only stalled.
- **Only the lost gateway's own devices suffer.** Its neighbours' flows are shed to make room. Marks that begin in the
  10 s after a loss were put down to it in any cell, and now only where its devices went (`bugs/K18-blame-on-another-cells-gateway.md`).
- **A device that is heard 5 s after the crash has found its way.** In a crowded mesh it falls silent again: 193 such
  marks said to check its power. A silence within the same mark now keeps the gateway as its cause.
- **The blame ends with the fault.** After slow disks recovered, their misses still failed the flow's trial, and the
  reason went back to interference. It now stays until a newer miss is counted.
- **A slow disk is to blame.** One slow disk of three delays nothing, since the first two to sync acknowledge. Gateways
  report the wait that readings really had, and that is held against the deadline.

## One reason for one mark

`watch` was an observer that judged the same evidence for itself, with its own budget, trial and idea of the path.

| option | outcome |
|---|---|
| Pass the history's rows on to observers | Not built. They wait for two disks, which is what some marks are about, and a watcher that joins sees no standing mark. |
| Every observer shows the controller's marks | Not built. An application that uses readings should hear of a mark without waiting for another process. |
| The controller sends its changes, and all flows in turn every 2 s; `watch` and the page show those | Chosen. With no controller they judge for themselves. |

## Facts apart from guesses

The step above renamed the cause whenever a gateway's outage could account for a mark. That was wrong in three ways that
testers, who were models, saw: a valve that was cut off by radio read `gateway_lost` for 2 s after its gateway was back,
any mark within 10 s in a cell that took devices in was put down to the gateway, and a sound repeater was called silent.
Each narrowing of the guess (cells that took devices in, silence since before the loss) had left another coincidence.

| option | outcome |
|---|---|
| Narrow the guess again | Not built. Nothing tells a coincidence from crowding |
| Drop `gateway_lost` and `slow_disk` | Not built. Users' programs read them, and they are true while the flow's own gateway is at fault |
| A list of suspects in `FlowStatus`, the wire and the records | Not built. Three formats would change, for something that only people read |
| The cause is the rule, or a present fault of the flow's own gateway. Guesses follow "possibly" in the reason | Chosen |

`Culprit` and `Grounds` became one `Diagnosis`, and the cells that took devices in are no longer tracked. A gateway's
return withdraws `gateway_lost` at that beat.

**Cost.** A flow that has moved to another gateway and still misses reads `missing`, and one that is shed to make room
has an alarm of its own on the page. A device that has yet to rejoin a returned gateway reads `device_silent` for that time.

**A wrong guess.** With one reason for all rules under `gateway_lost`, a change of rule wrote the same row twice. The reason now ends with the rule.

**What can't be mended here.** A repeater sends nothing of its own, so it stays a suspect until the mesh gives it a heartbeat.

**Tests.** `Blame.AGatewayIsTheCauseOnlyWhile*`, `Blame.DisksThatAreFastAgain*`, `Observers.AValveThatDiesInACell*` and `Observers.TheRepeaterOf*`.
